// Package instance declares what all layers of one open database share.
package instance

import (
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// Services has no methods, so a layer that embeds it gains only these fields.
type Services struct {
	Settings  *config.Config
	Tasks     *background.Group
	Telemetry *telemetry.Recorder
	Overload  *overload.State
}
