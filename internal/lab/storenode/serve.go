package storenode

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/injection"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

// maxBufferedBytes bounds the bodies of the PUTs in progress.
const maxBufferedBytes = 1 << 30

// s3Error is an error response of S3.
type s3Error struct {
	status  int
	code    string
	message string
}

var slowDownReply = newErrorReply(&s3Error{http.StatusServiceUnavailable, "SlowDown", "Reduce the request rate."})

func newNotImplementedError(feature string) *s3Error {
	return &s3Error{http.StatusNotImplemented, "NotImplemented", feature + " is not implemented."}
}

func newInvalidArgumentError(message string) *s3Error {
	return &s3Error{http.StatusBadRequest, "InvalidArgument", message}
}

func newErrorReply(failure *s3Error) reply {
	return newXMLReply(failure.status, errorDocument{Code: failure.code, Message: failure.message})
}

// newStoreErrorReply reports an error of shard.Store.
func newStoreErrorReply(err error) reply {
	if errors.Is(err, shard.ErrOverloaded) {
		return slowDownReply
	}
	return newErrorReply(&s3Error{http.StatusInternalServerError, "InternalError", err.Error()})
}

type errorDocument struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
}

func newXMLReply[Document errorDocument | listDocument | sessionDocument](status int, document Document) reply {
	body, _ := xml.Marshal(document) // These types always marshal.
	return reply{status: status, contentType: "application/xml", body: append([]byte(xml.Header), body...)}
}

// operation is a valid S3 request.
type operation struct {
	// name is the object's name, or the prefix of a LIST.
	name     string
	bodySize int
	// execute evaluates the request, not before effectTime.
	execute func(ctx context.Context, effectTime time.Time, isRealistic bool) reply
}

// serveS3 bills a request, and executes it on the schedule that the profile
// draws. The work overlaps the injected latency instead of adding to it.
func (n *node) serveS3(request *http.Request, arrivalTime time.Time) reply {
	counts := classifyRequest(request)
	n.countRequest(counts)
	if !n.bodyBytes.TryAcquire(counts.BytesIn) {
		return slowDownReply
	}
	defer n.bodyBytes.Release(counts.BytesIn)
	parsed, failure := n.parseRequest(request)
	if failure != nil {
		return newErrorReply(failure)
	}
	result, spread, isAdmitted := slowDownReply, 0, n.store.AdmitRequest(counts.PutCount > 0)
	if isAdmitted && counts.GetCount > 0 {
		clientSpread, _ := strconv.Atoi(request.Header.Get(control.SpreadHeader)) // Zero selects the default.
		spread, isAdmitted = n.store.AdmitGet(parsed.name, clientSpread)
	}
	if isAdmitted {
		result = n.executeOperation(parsed, counts.PutCount > 0, arrivalTime)
	}
	result.spread = spread
	return result
}

func (n *node) executeOperation(parsed operation, isWrite bool, arrivalTime time.Time) reply {
	drawn := n.injector.DrawSchedule(injection.LimiterKey{Directory: shard.GetDirectory(parsed.name), IsWrite: isWrite}, parsed.bodySize, arrivalTime)
	result := slowDownReply
	if !drawn.IsThrottled && !drawn.IsDropped {
		// As on S3, a client that disconnects does not take its request back.
		result = parsed.execute(context.Background(), arrivalTime.Add(drawn.EffectDelay), drawn.IsRealistic)
	}
	if drawn.HasNoReply {
		return reply{status: statusNoReply}
	}
	replyTime := arrivalTime.Add(drawn.Latency + drawn.GetTransferTime(len(result.body)))
	time.Sleep(time.Until(replyTime))
	n.countReply(len(result.body), time.Since(replyTime))
	return result
}

// classifyRequest returns what request adds to the bill.
func classifyRequest(request *http.Request) control.RequestCounts {
	if request.Method == http.MethodPut {
		return control.RequestCounts{PutCount: 1, BytesIn: min(max(request.ContentLength, 0), maxObjectSize)}
	}
	if _, name := splitPath(request); name == "" {
		return control.RequestCounts{ListCount: 1}
	}
	return control.RequestCounts{GetCount: 1}
}
