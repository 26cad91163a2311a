package activity

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// PollInterval is the time between two GETs of the viewers by an instance that is not reporting.
	PollInterval = 5 * time.Second
	// ReportInterval is the window of a report.
	ReportInterval = 3 * time.Second
	// lifetime is how long a viewer and the claim of a slot last without a renewal. It also bounds the offset between their clocks.
	lifetime = time.Minute
	// slotCount bounds the count of report objects, as none can be deleted.
	slotCount = 4096
	// maxViewerCount bounds the copies in one report object.
	maxViewerCount = 16
)

// objects is one instance's access to the stored viewers and reports.
type objects struct {
	*storeio.Client
	names storeio.Names
}

func (o objects) isCurrent(renewedAt time.Time) bool {
	return o.Settings.GetWallTime().Sub(renewedAt).Abs() < lifetime
}

// subscription is the stored form of a Viewer.
type subscription struct {
	publicKey string
	renewedAt time.Time
}

func (o objects) getSubscriptions() storeio.ListObject[subscription] {
	return storeio.ListObject[subscription]{
		Client: o.Client, Name: o.names.GetDatabasePrefix() + "activity/viewers", Kind: codec.KindViewers,
		PutItem: func(e *codec.Encoder, s subscription) {
			e.PutString(s.publicKey)
			e.PutInt(s.renewedAt.Unix())
		},
		GetItem: func(d *codec.Decoder) subscription { return subscription{d.GetString(), time.Unix(d.GetInt(), 0)} },
	}
}

func (o objects) deleteExpired(subscriptions []subscription) []subscription {
	return slices.DeleteFunc(subscriptions, func(s subscription) bool { return !o.isCurrent(s.renewedAt) })
}

// slot is the content of a report object.
type slot struct {
	instanceID string
	writtenAt  time.Time
	copies     []sealedReport
}

// sealedReport is a Report, encrypted for publicKey.
type sealedReport struct{ publicKey, ciphertext string }

func (o objects) getSlotPrefix() string { return o.names.GetDatabasePrefix() + "activity/reports/" }

func (o objects) getSlotName(index uint64) string {
	return fmt.Sprintf("%s%04d", o.getSlotPrefix(), index%slotCount)
}

// readSlot returns the zero slot for an object that is missing or cannot be decoded. Any instance may replace such an object.
func (o objects) readSlot(ctx context.Context, name string) (slot, objectstore.ETag, error) {
	object, err := o.GetObject(ctx, name, objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return slot{}, objectstore.NoETag, err
	}
	return decodeSlot(object.Body), object.ETag, nil
}

func encodeSlot(s slot) []byte {
	var e codec.Encoder
	e.PutString(s.instanceID)
	e.PutInt(s.writtenAt.Unix())
	codec.PutList(&e, s.copies, func(e *codec.Encoder, sealed sealedReport) {
		e.PutString(sealed.publicKey)
		e.PutString(sealed.ciphertext)
	})
	return codec.SealTransientEnvelope(codec.KindActivity, e.Bytes)
}

func decodeSlot(body []byte) slot {
	d, err := codec.OpenEnvelope(codec.KindActivity, body)
	if err != nil {
		return slot{}
	}
	s := slot{instanceID: d.GetString(), writtenAt: time.Unix(d.GetInt(), 0)}
	s.copies = codec.GetList(d, func(d *codec.Decoder) sealedReport { return sealedReport{d.GetString(), d.GetString()} })
	if d.FinishDecoding() != nil {
		return slot{}
	}
	return s
}

// The cipher suite of RFC 9180.
var kem, kdf, aead = hpke.DHKEM(ecdh.X25519()), hpke.HKDFSHA256(), hpke.AES128GCM()

// sealReport returns one copy for each of subscriptions that has a valid key.
func sealReport(report *Report, subscriptions []subscription) (copies []sealedReport, err error) {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(report); err != nil {
		return nil, err
	}
	var e codec.Encoder
	e.PutString(encoded.String())
	plaintext := codec.SealTransientEnvelope(codec.KindActivity, e.Bytes)
	for _, s := range subscriptions {
		var ciphertext []byte
		publicKey, err := kem.NewPublicKey([]byte(s.publicKey))
		if err == nil {
			ciphertext, err = hpke.Seal(publicKey, kdf, aead, nil, plaintext)
		}
		if err == nil {
			copies = append(copies, sealedReport{s.publicKey, string(ciphertext)})
		}
	}
	return copies, nil
}

// openReport returns nil if s has no copy for privateKey.
func (s slot) openReport(privateKey hpke.PrivateKey) (*Report, error) {
	publicKey := string(privateKey.PublicKey().Bytes())
	index := slices.IndexFunc(s.copies, func(sealed sealedReport) bool { return sealed.publicKey == publicKey })
	if index < 0 {
		return nil, nil
	}
	plaintext, err := hpke.Open(privateKey, kdf, aead, nil, []byte(s.copies[index].ciphertext))
	if err != nil {
		return nil, err
	}
	d, err := codec.OpenEnvelope(codec.KindActivity, plaintext)
	if err != nil {
		return nil, err
	}
	report := &Report{}
	return report, gob.NewDecoder(strings.NewReader(d.GetString())).Decode(report)
}
