package service

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
)

const maxWaitSeconds = 60

// pollConfig responds with the channel's active config, or with 304 if
// If-None-Match has its version. With ?wait=SECONDS, it first waits for a change.
func (s *Service) pollConfig(c *call) (response, error) {
	waitSeconds, err := strconv.Atoi(cmp.Or(c.URL.Query().Get("wait"), "0"))
	if err != nil || waitSeconds < 0 || waitSeconds > maxWaitSeconds {
		return response{}, newProblem(http.StatusBadRequest, "wait must be from 0 to %d seconds", maxWaitSeconds)
	}
	// active has no Config while the client's version is current.
	var active configResponse
	readConfig := func(tx *ledger.ReadTx) error {
		if err := c.checkOrg(tx); err != nil {
			return err
		}
		pointer, err := pointers.GetRecord(tx, c.getChannelKey())
		active = configResponse{versionKey: c.getVersionKey(pointer.Value)}
		if err != nil || c.hasVersion(pointer.Value) {
			return err
		}
		config, err := configs.GetRecord(tx, active.versionKey)
		active.Config = config.Value
		return err
	}
	hasAnswer := false
	c.isOrgChecked = true // Each answer is from a run of readConfig.
	if waitSeconds > 0 {
		ctx, cancel := context.WithTimeout(c.Context(), time.Duration(waitSeconds)*time.Second)
		defer cancel()
		defer context.AfterFunc(s.shutdown, cancel)()
		err := s.db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
			err := readConfig(tx)
			return active.Config != nil, err
		})
		if err != nil && ctx.Err() == nil {
			return response{}, err
		}
		hasAnswer = err == nil // A run that returned false may have read an earlier state.
	}
	if !hasAnswer {
		if err := s.db.RunReadTransaction(c.Context(), readConfig); err != nil {
			return response{}, err
		}
	}

	c.responseHeader.Set("ETag", strconv.Quote(active.Version))
	if active.Config == nil {
		return response{status: http.StatusNotModified}, nil
	}
	return newResponse(http.StatusOK, active)
}

// hasVersion evaluates If-None-Match, with the weak comparison of RFC 9110.
func (c *call) hasVersion(version string) bool {
	for tag := range strings.SplitSeq(strings.Join(c.Header.Values("If-None-Match"), ","), ",") {
		tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/")
		if tag == "*" || strings.Trim(tag, `"`) == version {
			return true
		}
	}
	return false
}
