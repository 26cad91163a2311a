package scenario_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// Offsets in an envelope.
const versionOffset, kindOffset, checksumSize = 2, 3, 4

func (c *cluster) readAllObjects() map[string][]byte {
	c.t.Helper()
	bodies := map[string][]byte{}
	for token := ""; ; {
		page, err := c.store.ListObjects(c.t.Context(), "", token)
		requireNoError(c.t, err)
		for _, info := range page.Objects {
			object, err := c.store.GetObject(c.t.Context(), info.Name, objectstore.NoETag)
			requireNoError(c.t, err)
			bodies[info.Name] = object.Body
		}
		if token = page.NextToken; token == "" {
			return bodies
		}
	}
}

// newClusterFrom returns a cluster without instances. A nil body is a missing object.
func newClusterFrom(t *testing.T, bodies map[string][]byte) *cluster {
	store := memstore.NewStore()
	for name, body := range bodies {
		if body != nil {
			_, err := store.PutObject(t.Context(), name, body, objectstore.NoETag)
			requireNoError(t, err)
		}
	}
	return &cluster{t: t, store: store, instanceCount: 1000}
}

// populateAllObjectKinds stores trees with inner nodes, history, large values and an intent whose status is in a tree.
func (c *cluster) populateAllObjectKinds() {
	keys := formatKeys("a%02d", 24)
	for _, value := range []string{"first", "second"} {
		c.operator.commitValues(append(makePairs(keys, value), "b="+value+largeValue)...)
		c.flushHead("a")
	}
	c.commitWithoutResolving(putValues("c=unresolved"), withDedicatedStatus, withLongExpiry)
	c.compactDatabase()
}

// probeOperations reach every object of populateAllObjectKinds. Only the last one can write.
var probeOperations = []func(context.Context, *instance) (string, error){
	func(ctx context.Context, i *instance) (string, error) { return formatValue(i.GetValue(ctx, "a07")) },
	func(ctx context.Context, i *instance) (string, error) { return formatValue(i.GetValue(ctx, "b")) },
	func(ctx context.Context, i *instance) (string, error) { return formatValue(i.GetValue(ctx, "c")) },
	func(ctx context.Context, i *instance) (string, error) {
		entries, err := i.GetRange(ctx, ledger.Query{Reverse: true})
		return formatEntries(entries), err
	},
	func(ctx context.Context, i *instance) (string, error) {
		page, err := i.ListPage(ctx, ledger.Query{Prefix: "a"}, "")
		return formatEntries(page.Entries), err
	},
	func(ctx context.Context, i *instance) (string, error) {
		entries, err := collectEntries(i.ScanEntries(ctx, ledger.Query{}))
		return formatEntries(entries), err
	},
	func(ctx context.Context, i *instance) (string, error) {
		first, firstErr := collectEntries(i.ScanHistory(ctx, "a07", ledger.HistoryQuery{}))
		second, secondErr := collectEntries(i.ScanHistory(ctx, "b", ledger.HistoryQuery{Reverse: true}))
		return formatEntries(append(first, second...)), errors.Join(firstErr, secondErr)
	},
	func(ctx context.Context, i *instance) (result string, err error) {
		// The closure ignores the error, and must not commit what it made of it.
		_, err = i.RunTransaction(ctx, func(tx *ledger.Tx) error {
			value, _ := tx.GetValue("a19")
			result = string(value)
			return nil
		})
		return result, err
	},
	func(ctx context.Context, i *instance) (string, error) {
		_, err := i.RunTransaction(ctx, insertValue("a13", "rival"))
		if errors.Is(err, ledger.ErrKeyExists) {
			return "exists", nil
		}
		return "inserted", err
	},
}

func setFormatVersion(body []byte, version byte) []byte {
	body = slices.Clone(body[:len(body)-checksumSize])
	body[versionOffset] = version
	return binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli)))
}

// makeDamagedBodies returns replacements for the object name, by description.
func makeDamagedBodies(bodies map[string][]byte, name string) map[string][]byte {
	body := bodies[name]
	flipped := slices.Clone(body)
	flipped[len(body)/2] ^= 1
	damaged := map[string][]byte{
		"missing": nil, "empty": {}, "truncated": body[:len(body)-1], "half": body[:len(body)/2], "corrupted": flipped,
		"newer format": setFormatVersion(body, codec.FormatVersion+1), "reclaimed": codec.SealEnvelope(codec.KindReclaimed, nil),
	}
	for _, other := range slices.Sorted(maps.Keys(bodies)) {
		if other != name && len(bodies[other]) > 0 {
			damaged[fmt.Sprintf("swapped with kind %c", bodies[other][kindOffset])] = bodies[other]
		}
	}
	return damaged
}

// checkDamagedDatabase expects the intact database's answer, or an error that names the object, from each operation.
func checkDamagedDatabase(c *cluster, name string, expectedErr error, expectedResults []string) error {
	errorCount := 0
	checkError := func(err error) error {
		if errorCount++; !errors.Is(err, expectedErr) || !strings.Contains(err.Error(), name) {
			return fmt.Errorf("expected %q with the object's name, got: %w", expectedErr.Error(), err)
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	i, err := c.tryOpenInstance()
	if err != nil {
		return checkError(err)
	}
	for index, operation := range probeOperations {
		result, err := operation(ctx, i)
		if err != nil {
			err = checkError(err)
		} else if result != expectedResults[index] {
			err = fmt.Errorf("result=%.100q, expected %.100q", result, expectedResults[index])
		}
		if err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	if errorCount == 0 {
		return errors.New("no operation reported the damage")
	}
	return nil
}

func TestDamagedObjectGivesErrorThatNamesIt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.populateAllObjectKinds()
		bodies := c.readAllObjects()
		intact := newClusterFrom(c.t, bodies).openInstance()
		var expectedResults []string
		for _, operation := range probeOperations {
			result, err := operation(c.t.Context(), intact)
			requireNoError(c.t, err)
			expectedResults = append(expectedResults, result)
		}
		names, kinds := map[string]bool{}, map[codec.Kind]bool{}
		for _, request := range intact.GetRequests(matchGet) {
			names[request.Name], kinds[codec.Kind(bodies[request.Name][kindOffset])] = true, true
		}
		requireEqual(c.t, "kinds", string(slices.Sorted(maps.Keys(kinds))), "BDHNPV")
		for name := range names {
			for description, body := range makeDamagedBodies(bodies, name) {
				if name == "descriptor-created" && (description == "missing" || description == "swapped with kind B") {
					continue // Both are valid states: a creation can stop before the marker, and the probe has the same body.
				}
				damaged, expectedErr := maps.Clone(bodies), ledger.ErrCorrupt
				if damaged[name] = body; description == "newer format" {
					expectedErr = ledger.ErrNewerFormat
				}
				if err := checkDamagedDatabase(newClusterFrom(c.t, damaged), name, expectedErr, expectedResults); err != nil {
					c.t.Errorf("object %q of kind %c, %s: %v", name, bodies[name][kindOffset], description, err)
				}
			}
		}
	}, withSmallNodes, func(settings *config.Config) { settings.DirectoryPageSize = 4 })
}

func (c *cluster) overwriteObject(name string, body []byte) {
	c.t.Helper()
	object, err := c.store.GetObject(c.t.Context(), name, objectstore.NoETag)
	if !errors.Is(err, objectstore.ErrNotFound) {
		requireNoError(c.t, err)
	}
	_, err = c.store.PutObject(c.t.Context(), name, body, object.ETag)
	requireNoError(c.t, err)
}

func TestWriterDoesNotOverwriteHeadThatWasDamagedAfterItsRead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		name := c.getHeadName("a")
		paused := c.openInstance().pauseBeforeFlip(putValues("a=1"))
		c.overwriteObject(name, []byte("damaged"))
		_, err := paused.resumeFlip().waitForResult()
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		requireEqual(c.t, "body", string(c.readAllObjects()[name]), "damaged")
	})
}

// The sender of a posted request sends no PUT of the head, so only its background reloads see the damage.
func TestSenderOfPostedRequestReportsDamagedHead(t *testing.T) {
	runInBothFormats(t, func(c *cluster, matchSlot scenario.Matcher) {
		f, sender := c.openFleet(3), c.openInstance(ledger.WithoutCombinerRole())
		stopLoops := c.startClosedLoops(f.members, 3, incrementValues("a"))
		time.Sleep(2 * time.Second)
		sender.commitTransaction(incrementValues("a"))
		posting := sender.SuspendRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut && matchSlot(request) })
		posted := sender.startTransaction(incrementValues("a"))
		c.waitForMatch(posting)
		stopLoops()
		for _, m := range f.members {
			m.killProcess()
		}
		c.overwriteObject(c.getHeadName("a"), []byte("damaged"))
		posting.ReleaseRequests()
		damagedAt := time.Now()
		_, err := posted.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		if duration := time.Since(damagedAt); duration > 10*time.Second {
			c.t.Errorf("duration=%v, expected at most 10s", duration)
		}
	})
}

// Only an instance that has read the later revision can tell.
func TestHeadThatWasReplacedByEarlierRevisionIsReported(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		name := c.getHeadName("a")
		earlier := c.readAllObjects()[name]
		c.operator.commitValues("a=1")
		paused := c.openInstance().pauseBeforeFlip(putValues("a=2"))
		c.overwriteObject(name, earlier)
		for _, err := range []error{getError(c.operator.GetValue(c.t.Context(), "a")), getError(paused.resumeFlip().waitForResult())} {
			if !errors.Is(err, ledger.ErrCorrupt) || !strings.Contains(err.Error(), name) {
				c.t.Errorf("err=%v, expected ErrCorrupt that names %q", err, name)
			}
		}
	})
}

// laxStore accepts a PUT although its If-None-Match or If-Match condition is false.
type laxStore struct {
	objectstore.Store
	ignoresIfNoneMatch, ignoresIfMatch bool
}

func (s laxStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	for isIgnored := expectedETag == objectstore.NoETag && s.ignoresIfNoneMatch || expectedETag != objectstore.NoETag && s.ignoresIfMatch; ; {
		eTag, err := s.Store.PutObject(ctx, name, body, expectedETag)
		if !isIgnored || !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return eTag, err
		}
		current, _ := s.GetObject(ctx, name, objectstore.NoETag) // A missing object has NoETag.
		expectedETag = current.ETag
	}
}

func TestStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	for condition, lax := range map[string]laxStore{"If-None-Match": {ignoresIfNoneMatch: true}, "If-Match": {ignoresIfMatch: true}} {
		t.Run(condition, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				requireRefusal := func(store objectstore.Store, options ...ledger.Option) {
					lax.Store = store
					_, err := (&cluster{t: c.t, store: lax}).tryOpenInstance(options...)
					if !errors.Is(err, ledger.ErrUnsafeStore) || !strings.Contains(err.Error(), condition) {
						c.t.Fatalf("err=%v, expected ErrUnsafeStore that names %s", err, condition)
					}
				}
				empty := memstore.NewStore()
				requireRefusal(empty)
				_, err := ledger.OpenDatabase(c.t.Context(), empty, ledger.WithoutCreate())
				requireErrorIs(c.t, err, ledger.ErrDatabaseNotFound)
				requireRefusal(c.store)
				requireRefusal(c.store, ledger.WithoutCreate())
			})
		})
	}
}
