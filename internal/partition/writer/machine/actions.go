package machine

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Action is a step for which the Machine waits. The event that ends it returns the next one. All other events may arrive meanwhile.
type Action interface{ isAction() }

// Effect is work for which the Machine does not wait. It starts before the next Action.
type Effect interface{ isEffect() }

type (
	// Sleep waits for Timeout or for HasNewInput. Resume ends it.
	Sleep struct{ Timeout time.Duration }
	// Forward offers Requests to the peer transport. View may be nil. EndForward ends it.
	Forward struct {
		View     *delivery.View
		Requests []*delivery.Pending
	}
	// LoadHead reads the head with a new GET. EndLoadHead ends it.
	LoadHead struct{}
	// Post offers Requests to the routes through the store. EndPost ends it.
	Post struct {
		View     *delivery.View
		Requests []*delivery.Pending
		// IsFirst means that the queue has been empty since the last Post, so that the routes' state is outdated.
		IsFirst bool
	}
	// Build calls Batch.BuildRevision, which takes too long to exclude other events. EndBuild ends it.
	Build struct{ Batch *Batch }
	// Put stores the revision of Batch. EndPut ends it.
	Put struct{ Batch *Batch }
	// StartMaintenance starts the work that View claims for this instance. It precedes the
	// outcomes in View, because their callers may have to wait for that work. Resume ends it.
	StartMaintenance struct{ View *delivery.View }
	// Stop is the last Action. The next request to the head needs a new Machine.
	Stop struct{}
)

type (
	// ReleaseRequests drops the transports' state for requests that have left the queue. Only the end of an Action causes it.
	ReleaseRequests struct{ Requests []*delivery.Pending }
	// ReloadHead reads the head with a new GET.
	ReloadHead struct{}
	// LoadNodes reads the nodes of View that Request needs, for NoticeNodes.
	LoadNodes struct {
		View    *delivery.View
		Request *delivery.Pending
		IDs     []tree.ObjectID
	}
	// SplitHead isolates the keys of Request. NoticeSplit reports its end, whatever the result.
	SplitHead struct {
		View       *delivery.View
		Request    *delivery.Pending
		Separators []string
	}
	// RerouteResolve sends a deferred Resolve, which View's head refuses, to the head that has its routing key now.
	RerouteResolve struct {
		View    *delivery.View
		Request *head.Request
	}
	// WriteContentionMarker asks the other writers of View's head to turn combining on.
	WriteContentionMarker struct{ View *delivery.View }
	// ReadContentionMarker leads to NoticeContentionMarker, if a writer has starved shortly before View.
	ReadContentionMarker struct{ View *delivery.View }
)

func (Sleep) isAction()            {}
func (Forward) isAction()          {}
func (LoadHead) isAction()         {}
func (Post) isAction()             {}
func (Build) isAction()            {}
func (Put) isAction()              {}
func (StartMaintenance) isAction() {}
func (Stop) isAction()             {}

func (ReleaseRequests) isEffect()       {}
func (ReloadHead) isEffect()            {}
func (LoadNodes) isEffect()             {}
func (SplitHead) isEffect()             {}
func (RerouteResolve) isEffect()        {}
func (WriteContentionMarker) isEffect() {}
func (ReadContentionMarker) isEffect()  {}
