package service

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type configResponse struct {
	versionKey
	Config json.RawMessage `json:"config"`
}

func (c *call) getChannelKey() channelKey { return channelKey{c.org, c.PathValue("channel")} }

func (c *call) getVersionKey(version string) versionKey {
	return versionKey{c.org, c.PathValue("channel"), version}
}

// publishConfig is the main job. Concurrent publishes conflict only over a slug.
func (s *Service) publishConfig(c *call) (response, error) {
	body, err := decodeBody[struct {
		Slug   string          `json:"slug"`
		Config json.RawMessage `json:"config"`
	}](c)
	if err := cmp.Or(err, validateIdentifier("slug", body.Slug)); err != nil {
		return response{}, err
	}
	if body.Config == nil {
		return response{}, newProblem(http.StatusBadRequest, "config is missing")
	}
	key := c.getVersionKey(generateID())
	event := auditEvent{Action: "publish", Channel: key.Channel, Version: key.Version, Slug: body.Slug}
	return s.commitSlugClaim(c, key, event, func(tx *ledger.Tx) error {
		configs.PutRecord(tx, key, body.Config)
		pointers.PutRecord(tx, c.getChannelKey(), key.Version)
		return nil
	})
}

func (s *Service) rollBackConfig(c *call) (response, error) {
	body, err := decodeBody[struct {
		Version string `json:"version"`
	}](c)
	if err := cmp.Or(err, validateIdentifier("version", body.Version)); err != nil {
		return response{}, err
	}
	key := c.getVersionKey(body.Version)
	event := auditEvent{Action: "rollback", Channel: key.Channel, Version: key.Version}
	return commitWrite(s, c, http.StatusOK, key, event, func(tx *ledger.Tx) error {
		if _, err := configs.GetRecord(tx, key); err != nil {
			return err
		}
		pointers.PutRecord(tx, c.getChannelKey(), key.Version)
		return nil
	})
}

// deleteChannel deletes the pointer and any count of config versions in one transaction. Their slugs stay taken.
func (s *Service) deleteChannel(c *call) (response, error) {
	key := c.getChannelKey()
	return commitWrite(s, c, http.StatusOK, struct{}{}, auditEvent{Action: "delete_channel", Channel: key.Channel}, func(tx *ledger.Tx) error {
		if _, err := pointers.GetRecord(tx, key); err != nil {
			return err
		}
		pointers.DeleteRecord(tx, key)
		configs.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{key}})
		return nil
	})
}

func (s *Service) getVersion(c *call) (response, error) {
	record, err := configs.LoadRecord(c.Context(), s.db, c.getVersionKey(c.PathValue("version")))
	if err != nil {
		return response{}, err
	}
	return newResponse(http.StatusOK, configResponse{record.Key, record.Value})
}

// listHistory pages through the versions of the channel's pointer, newest first.
// The cursor is the commit timestamp of the last item.
func (s *Service) listHistory(c *call) (response, error) {
	limit, err := c.getPageSize()
	if err != nil {
		return response{}, err
	}
	after, err := strconv.ParseUint(cmp.Or(c.URL.Query().Get("cursor"), "0"), 10, 64)
	if err != nil {
		return response{}, newProblem(http.StatusBadRequest, "the cursor is invalid")
	}
	ctx, cancel := context.WithTimeout(c.Context(), RequestTimeout) // Scans have no default timeout.
	defer cancel()

	type item struct {
		Version string    `json:"version"`
		Time    time.Time `json:"time"`
	}
	result := page[item]{Items: []item{}}
	query := ledger.HistoryQuery{Reverse: true, After: ledger.Timestamp(after)}
	for record, err := range pointers.ScanHistory(ctx, s.db, c.getChannelKey(), query) {
		if err != nil {
			return response{}, err
		}
		if !record.Exists { // The channel or the org was deleted or erased.
			continue
		}
		if len(result.Items) == limit {
			result.Cursor = strconv.FormatUint(after, 10)
			break
		}
		result.Items = append(result.Items, item{record.Value, record.Timestamp.GetTime().UTC()})
		after = uint64(record.Timestamp)
	}
	return newResponse(http.StatusOK, result)
}

// claimSlug gives an existing version another name.
func (s *Service) claimSlug(c *call) (response, error) {
	body, err := decodeBody[struct {
		Channel string `json:"channel"`
		Version string `json:"version"`
	}](c)
	if err := cmp.Or(err, validateIdentifier("channel", body.Channel), validateIdentifier("version", body.Version)); err != nil {
		return response{}, err
	}
	key, slug := versionKey{c.org, body.Channel, body.Version}, c.PathValue("slug")
	event := auditEvent{Action: "claim_slug", Channel: key.Channel, Version: key.Version, Slug: slug}
	return s.commitSlugClaim(c, key, event, func(tx *ledger.Tx) error {
		_, err := configs.GetRecord(tx, key)
		return err
	})
}

func (s *Service) getSlug(c *call) (response, error) {
	version, err := s.loadSlug(c.Context(), c.PathValue("slug"))
	if err != nil {
		return response{}, err
	}
	if version.Org != c.org {
		return response{}, ledger.ErrNotFound
	}
	return newResponse(http.StatusOK, version)
}
