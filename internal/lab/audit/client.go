package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
	"golang.org/x/sync/errgroup"
)

type member struct{ Tag, Email string }

var (
	members        = table.NewTable[string, member]("members")
	membersByEmail = table.NewUniqueIndex(members, "email", func(_ string, m member) string { return m.Email })

	errClosure = errors.New("the request has FailsInClosure")
)

// client executes requests through the public API.
type client struct {
	db    *ledger.DB
	store objectstore.Store
	*tenantClient
}

func createDatabase(ctx context.Context, store objectstore.Store, boundaries []string) error {
	plan, err := admin.NewLoadPlan(boundaries, 0)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(32)
	for index := range plan.GetPartitionCount() {
		group.Go(func() error { return plan.LoadPartition(ctx, store, index, slices.Values([]admin.Record{})) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return plan.CreateDatabase(ctx, store)
}

// encodeValue pads tag, so that heads flush and some values are separate objects.
func encodeValue(tag string) []byte {
	repeatCounts := [...]int{0, 0, 20, 20, 100, 100, 300, 1200}
	return []byte(tag + " " + strings.Repeat(tag, repeatCounts[crc32.ChecksumIEEE([]byte(tag))%uint32(len(repeatCounts))]))
}

func convertEntry(entry ledger.Entry) Version {
	value, _, isPadded := strings.Cut(string(entry.Value), " ")
	if isPadded && !bytes.Equal(entry.Value, encodeValue(value)) {
		value += " with damaged padding"
	}
	return Version{Key: entry.Key, Exists: entry.Exists, Value: value, Timestamp: entry.Timestamp, Transaction: entry.TransactionID.String()}
}

func convertRecord(record table.Record[string, member]) Version {
	return Version{record.Key, record.Exists, record.Value.Tag, record.Value.Email, record.Timestamp, record.TransactionID.String()}
}

func convertAll[Element any](elements []Element, convert func(Element) Version) (versions []Version) {
	for _, element := range elements {
		versions = append(versions, convert(element))
	}
	return versions
}

func collectAll[Element any](elements iter.Seq2[Element, error], convert func(Element) Version) (versions []Version, _ error) {
	for element, err := range elements {
		if err != nil {
			return nil, err
		}
		versions = append(versions, convert(element))
	}
	return versions, nil
}

func (c client) executeRequest(ctx context.Context, request *Request) Response {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	response := Response{ID: request.ID, Status: statusOK}
	err := c.callDatabase(ctx, request, &response)
	if err == nil {
		return response
	}
	var unknown *ledger.UnknownOutcomeError
	var condition *ledger.ConditionError
	var uniqueness *table.UniquenessError
	switch response.Error = err.Error(); {
	case errors.As(err, &unknown):
		response.Status, response.Token = statusUnknown, unknown.Token
	case errors.As(err, &uniqueness):
		response.Status, response.FailedKey = statusConditionFailed, fmt.Sprint(uniqueness.Value[0])
	case errors.As(err, &condition):
		response.Status, response.FailedKey = statusConditionFailed, condition.Key
	case errors.Is(err, ledger.ErrEarlierCallFailed):
		response.Status = statusKeyUsedUp
	case errors.Is(err, errClosure):
		response.Status = statusClosureFailed
	case errors.Is(err, ledger.ErrRetryable) || errors.Is(err, errOutboxRejected):
		response.Status = statusRetryable
	default:
		response.Status = statusUnexpected
	}
	return response
}

func (c client) callDatabase(ctx context.Context, request *Request, response *Response) (err error) {
	query := ledger.Query{Prefix: request.Prefix, After: request.After, Reverse: request.Reverse, Limit: request.Limit}
	var options []ledger.ReadOption
	if request.AsOf != 0 {
		options = append(options, ledger.AsOf(request.AsOf))
	} else if request.MaxStaleness != 0 {
		options = append(options, ledger.WithMaxStaleness(request.MaxStaleness))
	}
	var commit ledger.Commit
	var page ledger.Page
	switch request.Kind {
	case kindTransaction:
		commit, err = c.runTransaction(ctx, request, response)
	case kindResolveToken:
		commit, _, err = c.db.ResolveToken(ctx, request.Token)
	case kindReadTransaction:
		err = c.db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return executeReads(tx, request, response) }, options...)
	case kindWait:
		err = c.db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
			err := executeReads(tx, request, response)
			return err == nil && response.Values[0].Value != request.KnownValue, err
		})
	case kindGet:
		entry, err := c.db.GetEntry(ctx, request.Keys[0], options...)
		return response.addValue(request.Keys[0], convertEntry(entry), err)
	case kindGetRange:
		page.Entries, err = c.db.GetRange(ctx, query, options...)
		response.Listing = convertAll(page.Entries, convertEntry)
	case kindListPage:
		page, err = c.db.ListPage(ctx, query, request.Cursor, options...)
		response.Listing, response.Cursor = convertAll(page.Entries, convertEntry), page.Cursor
	case kindScan:
		response.Listing, err = collectAll(c.db.ScanEntries(ctx, query, options...), convertEntry)
	case kindHistory:
		key, historyQuery := request.Keys[0], ledger.HistoryQuery{Reverse: true, Limit: request.Limit}
		if getFamily(key) == familyMember {
			response.Listing, err = collectAll(members.ScanHistory(ctx, c.db, key, historyQuery), convertRecord)
		} else {
			response.Listing, err = collectAll(c.db.ScanHistory(ctx, key, historyQuery), convertEntry)
		}
	case kindWriteTenant, kindReadTenant, kindImportTenant, kindRestoreTenant, kindDeleteTenant, kindResumeCall:
		return c.executeTenantRequest(ctx, c.db, request, response)
	case kindCollectGarbage:
		_, err = admin.CollectGarbage(ctx, c.db, admin.GCOptions{})
	case kindVerify:
		report, err := admin.VerifyDatabase(ctx, c.store, admin.VerifyOptions{})
		if len(report.Faults) > 0 {
			return fmt.Errorf("VerifyDatabase reports %v", report.Faults)
		}
		return err
	}
	if commit.Timestamp != 0 {
		response.Timestamp, response.Transaction = commit.Timestamp, commit.TransactionID.String()
		response.IsReplay, response.Result = commit.IsReplay, string(commit.Result)
		if len(request.Writes) > 0 && request.Writes[0].Operation == operationAppend {
			response.AppendedKey = commit.GetAppendKey(request.Writes[0].Key, 0)
		}
	}
	return err
}

func (r *Response) addValue(key string, version Version, err error) error {
	if errors.Is(err, ledger.ErrNotFound) {
		version, err = Version{Key: key}, nil
	}
	r.Values = append(r.Values, version)
	return err
}

func executeReads(reader ledger.Reader, request *Request, response *Response) (err error) {
	response.Values, response.Listing = nil, nil
	for _, key := range request.Keys {
		switch getFamily(key) {
		case familyMember:
			record, readErr := members.GetRecord(reader, key)
			err = response.addValue(key, convertRecord(record), readErr)
		case familyEmail:
			record, readErr := membersByEmail.GetRecord(reader, key)
			err = response.addValue(key, convertRecord(record), readErr)
		default:
			entry, readErr := reader.GetEntry(key)
			err = response.addValue(key, convertEntry(entry), readErr)
		}
		if err != nil {
			return err
		}
	}
	if request.Prefix == "" {
		return nil
	}
	if getFamily(request.Prefix) == familyMember {
		records, err := members.GetRange(reader, table.Query{Start: tuple.Tuple{request.Prefix}, End: tuple.Tuple{request.Prefix + "~"}, Reverse: request.Reverse})
		response.Listing = convertAll(records, convertRecord)
		return err
	}
	entries, err := reader.GetRange(ledger.Query{Prefix: request.Prefix, After: request.After, Reverse: request.Reverse})
	response.Listing = convertAll(entries, convertEntry)
	return err
}

func (c client) runTransaction(ctx context.Context, request *Request, response *Response) (ledger.Commit, error) {
	var options []ledger.TransactionOption
	if request.IdempotencyKey != "" {
		options = append(options, ledger.WithIdempotencyKey(request.IdempotencyKey))
	}
	if request.HasPrefix {
		// The records are inside a listed range, where they must stay invisible.
		options = append(options, ledger.WithIdempotencyPrefix(getGroup(request.Writes[0].Key)+familyRegister+"7/"))
	}
	runCount := 0
	return c.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		runCount++
		response.Tag = formatTag(request.ID, runCount)
		if err := executeReads(tx, request, response); err != nil {
			return err
		}
		for _, write := range request.Writes {
			executeWrite(tx, write, response.Tag)
		}
		if tx.SetResult([]byte(response.Tag)); request.FailsInClosure {
			return errClosure
		}
		return nil
	}, options...)
}

func executeWrite(tx *ledger.Tx, write Write, tag string) {
	if getFamily(write.Key) == familyMember {
		if write.Operation == operationDelete {
			members.DeleteRecord(tx, write.Key)
		} else {
			members.PutRecord(tx, write.Key, member{tag, write.Email})
		}
		return
	}
	switch write.Operation {
	case operationPut:
		tx.PutValue(write.Key, encodeValue(tag))
	case operationInsert:
		tx.InsertValue(write.Key, encodeValue(tag))
	case operationCompareAndSet:
		tx.CompareAndSetValue(write.Key, encodeValue(write.Expected), encodeValue(tag))
	case operationDelete:
		tx.DeleteValue(write.Key)
	case operationDeleteAbsent:
		tx.DeleteRange(ledger.KeyRange{Prefix: write.Key})
	case operationIncrement:
		tx.AddValue(write.Key, 1)
	case operationAppend:
		tx.AppendValue(write.Key, encodeValue(tag))
	}
}
