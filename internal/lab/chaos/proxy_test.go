package chaos

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
)

// startTestProxy returns a proxy, its endpoint, and a channel that receives the arrival time of each request.
func startTestProxy(t *testing.T) (*proxy, string, <-chan time.Time) {
	t.Helper()
	arrivals := make(chan time.Time, 1)
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrivals <- time.Now() }))
	t.Cleanup(server.Close)
	p, err := startProxy(t.Context(), url.URL{Scheme: "s3", Host: "bucket", RawQuery: "endpoint=" + server.URL})
	if err != nil {
		t.Fatal(err)
	}
	storeURL, err := url.Parse(p.storeURL)
	if err != nil {
		t.Fatal(err)
	}
	return p, storeURL.Query().Get("endpoint"), arrivals
}

func sendRequest(endpoint string) error {
	response, err := http.Post(endpoint, "text/plain", nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestProxyDelaysRequest(t *testing.T) {
	const delay = 200 * time.Millisecond
	p, endpoint, arrivals := startTestProxy(t)
	startTime := time.Now()
	p.delayData(delay, 0)
	if err := sendRequest(endpoint); err != nil {
		t.Fatal(err)
	}
	if elapsed := (<-arrivals).Sub(startTime); elapsed < delay {
		t.Errorf("the request arrived after %v, expected at least %v", elapsed, delay)
	}
}

func TestProxyDropsReplyOfDeliveredRequest(t *testing.T) {
	p, endpoint, arrivals := startTestProxy(t)
	p.delayData(0, time.Hour)
	go func() {
		<-arrivals
		p.cutConnections()
	}()
	if err := sendRequest(endpoint); err == nil {
		t.Error("the request got a reply, expected a closed connection")
	}
	p.delayData(0, 0)
	if err := sendRequest(endpoint); err != nil {
		t.Errorf("request after the fault: %v", err)
	}
}
