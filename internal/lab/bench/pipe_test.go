package bench

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/handoff"
)

// startPipeServer connects a client to handle, which starts serving after delay.
func startPipeServer(t *testing.T, delay time.Duration, handle func(context.Context, Request) Response) (_ *pipeClient, stop func()) {
	registerOperations()
	requestReader, requestWriter := io.Pipe()
	responseReader, responseWriter := io.Pipe()
	go func() {
		time.Sleep(delay)
		setResponse := func(ctx context.Context, request Request, response *Response) { *response = handle(ctx, request) }
		if err := errors.Join(serveRequests(t.Context(), requestReader, responseWriter, new(handoff.Pool), setResponse), responseWriter.Close()); err != nil {
			t.Error(err)
		}
	}()
	stop = func() { _ = requestWriter.Close() }
	return startPipeClient(responseReader, requestWriter, stop), stop
}

func TestPipeMatchesResponsesThatOvertakeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, stop := startPipeServer(t, time.Second, func(_ context.Context, request Request) Response {
			time.Sleep(time.Hour - request.Timeout)
			return Response{SetupTime: request.Timeout}
		})
		var group sync.WaitGroup
		for timeout := time.Minute; timeout < 10*time.Minute; timeout += time.Minute {
			group.Go(func() {
				response, err := client.sendRequest(t.Context(), Request{Operation: statusOperation{}, Timeout: timeout})
				if err != nil || response.SetupTime != timeout-time.Second {
					t.Errorf("timeout=%v arrived as %v with err=%v, expected it less the second in the pipe", timeout, response.SetupTime, err)
				}
			})
		}
		group.Wait()
		stop()
		if _, err := client.sendRequest(t.Context(), Request{Operation: statusOperation{}}); !errors.Is(err, errPipeClosed) {
			t.Errorf("err=%v, expected errPipeClosed", err)
		}
	})
}

func TestPipeToAStalledInstanceRefusesRequestsAtItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, stop := startPipeServer(t, time.Hour, func(context.Context, Request) Response { return Response{} })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request := Request{Operation: statusOperation{}}
		var group sync.WaitGroup
		for range maxPendingRequestCount {
			group.Go(func() {
				if _, err := client.sendRequest(ctx, request); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("err=%v, expected DeadlineExceeded", err)
				}
			})
		}
		synctest.Wait()
		if response, err := client.sendRequest(ctx, request); err != nil || response.ErrorClass != classNoInstance {
			t.Errorf("response=%+v err=%v, expected a refusal", response, err)
		}
		group.Wait()
		stop()
		<-client.closed
	})
}
