package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/registry"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// stagedPass has the requests that bring the standby to Timestamp. They are in BlockCount objects, and then in LastBlock.
// An ordinary pass has only the latter, so it overwrites its predecessor and leaves no object behind.
type stagedPass struct {
	// CurrentAt becomes Checkpoint.CurrentAt. NextSequence follows the sequence numbers of the pass's versions.
	Timestamp, CurrentAt, NextSequence uint64
	BlockPrefix                        string
	BlockCount                         uint64
	LastBlock                          block
	settings
	// IsSealed means that no pass follows.
	IsSealed bool
	// PrimaryFence is the result of Primary.LoadFence before the sealed pass, or 0 for a forced promotion.
	PrimaryFence uint64

	eTag objectstore.ETag
}

// block is a head.KindCopy, and a head.KindPurge for each floor and each purge. The heads' ranges do not limit them yet.
type block []*head.Request

func (b block) putBlock(e *codec.Encoder) { codec.PutList(e, b, head.PutRequest) }

func getBlock(d *codec.Decoder) block { return codec.GetList(d, head.GetRequest) }

func sealPayload(put func(*codec.Encoder)) []byte {
	var e codec.Encoder
	put(&e)
	return codec.Envelope{Kind: codec.KindStandby, Version: codec.Format3, IsTransient: true}.SealPayload(e.Bytes)
}

func (p stagedPass) encodePass() []byte {
	return sealPayload(func(e *codec.Encoder) {
		for _, number := range []uint64{p.Timestamp, p.CurrentAt, p.NextSequence, p.BlockCount} {
			e.PutUint(number)
		}
		e.PutString(p.BlockPrefix)
		p.LastBlock.putBlock(e)
		e.PutBool(p.IsSealed)
		e.PutUint(p.PrimaryFence)
		codec.PutList(e, p.Policies, registry.PutPolicy)
		e.PutUint(p.ClockOffsetVersion)
	})
}

func getPassName(names storeio.Names) string { return names.GetStandbyPrefix() + "pass" }

// ListRequiredObjects returns the names of those without which the standby with names cannot be read or promoted.
func ListRequiredObjects(names storeio.Names) []string {
	return []string{getPassName(names), directory.GetCheckpointObject(nil, names).Name}
}

func (r *Replica) decodePass(object objectstore.Object) error {
	p := stagedPass{eTag: object.ETag}
	err := codec.DecodeObject(getPassName(r.getNames()), codec.KindStandby, object.Body, func(d *codec.Decoder) {
		p.Timestamp, p.CurrentAt, p.NextSequence, p.BlockCount = d.GetUint(), d.GetUint(), d.GetUint(), d.GetUint()
		p.BlockPrefix, p.LastBlock, p.IsSealed, p.PrimaryFence = d.GetString(), getBlock(d), d.GetBool(), d.GetUint()
		p.settings = settings{codec.GetList(d, registry.GetPolicy), d.GetUint()}
	})
	if err == nil {
		r.pass = p
	}
	return err
}

func (r *Replica) loadPass(ctx context.Context) error {
	object, err := r.partitions.Store.GetRequiredObject(ctx, getPassName(r.getNames()))
	if err != nil {
		return err
	}
	return r.decodePass(object)
}

// storePass replaces r.pass with next, or returns errPassLost. Either way, r.pass becomes the stored pass.
func (r *Replica) storePass(ctx context.Context, next stagedPass) error {
	object, isOwn, err := r.partitions.Store.SwapObject(ctx, storeio.Swap{Name: getPassName(r.getNames()), Body: next.encodePass(), ExpectedETag: r.pass.eTag})
	switch {
	case err != nil:
		return err
	case !isOwn:
		return errors.Join(errPassLost, r.decodePass(object))
	}
	r.pass, r.pass.eTag = next, object.ETag
	return nil
}

// GetSeedPrefix starts the objects of the backup from which the standby with names is built.
func GetSeedPrefix(names storeio.Names) string {
	return names.GetScratchNames().GetDatabasePrefix() + "seed/"
}

// getBlockPrefix starts the blocks of all captures of the changes after since.
func (r *Replica) getBlockPrefix(since uint64) string {
	return fmt.Sprintf("%sblocks/%020d-", r.getNames().GetScratchNames().GetDatabasePrefix(), since)
}

func (p stagedPass) getBlockName(index uint64) string {
	return fmt.Sprintf("%s%06d", p.BlockPrefix, index)
}

// visitBlocks passes the blocks of r.pass to visit, in order.
func (r *Replica) visitBlocks(ctx context.Context, visit func(block) error) error {
	for index := range r.pass.BlockCount {
		name := r.pass.getBlockName(index)
		object, err := r.partitions.Store.GetRequiredObject(ctx, name)
		if err == nil && len(object.Body) == 0 {
			err = errPassLost // Its blocks are scrubbed only after it has been replaced.
		}
		var requests block
		if err == nil {
			err = codec.DecodeObject(name, codec.KindStandby, object.Body, func(d *codec.Decoder) { requests = getBlock(d) })
		}
		if err == nil {
			err = visit(requests)
		}
		if err != nil {
			return err
		}
	}
	return visit(r.pass.LastBlock)
}

// ScrubSeed destroys the backup from which the standby was built, and the blocks of earlier passes.
func (r *Replica) ScrubSeed(ctx context.Context) error {
	if err := r.loadPass(ctx); err != nil {
		return err
	}
	return r.scrubScratch(ctx)
}

// scrubScratch overwrites all scratch objects but the blocks of r.pass, and of the captures that may still follow it.
func (r *Replica) scrubScratch(ctx context.Context) error {
	client, seedPrefix, laterPrefix := r.partitions.Store, GetSeedPrefix(r.getNames()), r.getBlockPrefix(r.pass.Timestamp)
	objects, err := client.ListObjects(ctx, r.getNames().GetScratchNames().GetDatabasePrefix())
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(info objectstore.ObjectInfo) bool {
		isStaged := r.pass.BlockCount > 0 && strings.HasPrefix(info.Name, r.pass.BlockPrefix)
		return isStaged || !r.pass.IsSealed && info.Name >= laterPrefix && !strings.HasPrefix(info.Name, seedPrefix)
	})
	return bulk.OverwriteObjects(ctx, client, objects)
}
