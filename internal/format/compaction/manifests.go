package compaction

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// maxLoadedManifestCount bounds the external manifests that one step holds in memory.
const maxLoadedManifestCount = 32

// ValueStore loads and stores the external values of the head of a Step.
type ValueStore interface {
	GetValue(ctx context.Context, version *tree.Entry) (string, error)
	// PutValue stores the value of version, and replaces it with the reference.
	PutValue(ctx context.Context, version *tree.Entry) error
}

// scrubManifests replaces the manifests among items that have values of dropped indexes. Each keeps its timestamp.
func (s *Step) scrubManifests(ctx context.Context, editor *tree.Editor, piece *head.Piece, items []item, values ValueStore) error {
	var rewrites [2]tree.Rewrite
	var external []item
	for _, current := range items {
		if !current.isVersion || current.Flags&(tree.FlagTombstone|head.FlagErased) != 0 || !head.IsManifestKey(current.key) {
			continue
		}
		if len(external) == maxLoadedManifestCount {
			s.Result.Cursor = current.historyKey
			break
		}
		if current.Flags&tree.FlagExternal != 0 {
			external = append(external, current)
		} else if cleared := s.purge.Scrub.ClearSections(current.Value); cleared != current.Value {
			current.Value = cleared
			rewrites[current.section].Replacements = append(rewrites[current.section].Replacements, current.Entry)
		}
	}
	references, err := background.MapParallel(ctx, len(external), func(ctx context.Context, index int) (string, error) {
		return s.scrubExternalManifest(ctx, external[index], values)
	})
	if err != nil {
		return err
	}
	for index, current := range external {
		if references[index] == current.Value {
			continue
		}
		if err := s.releaseValue(&current); err != nil {
			return err
		}
		current.Value = references[index]
		rewrites[current.section].Replacements = append(rewrites[current.section].Replacements, current.Entry)
	}
	return rewriteTrees(ctx, editor, piece, &rewrites)
}

// scrubExternalManifest returns the reference to the manifest that replaces current, which is its own if that needs no change.
func (s *Step) scrubExternalManifest(ctx context.Context, current item, values ValueStore) (reference string, _ error) {
	stored, err := values.GetValue(ctx, &current.Entry)
	cleared := tree.Entry{Key: current.key, Timestamp: current.Timestamp, Value: s.purge.Scrub.ClearSections(stored)}
	if err != nil || cleared.Value == stored {
		return current.Value, err
	}
	err = values.PutValue(ctx, &cleared)
	return cleared.Value, err
}
