package bench

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

const maxKillPercentPerMinute = 6000

// Phase is a part of the window that has its own load, faults and figures.
type Phase struct {
	Name     string
	Duration time.Duration
	// LoadFactor multiplies Options.LoadFactor.
	LoadFactor           float64
	KillPercentPerMinute float64
	// ClockSkew bounds the random offset of each instance's wall clock.
	ClockSkew time.Duration
	// HasRestart kills and replaces all instances near the start of the phase.
	HasRestart bool
	// HasNodeLoss kills a storage node at the start of the phase. An empty one replaces it at the end.
	HasNodeLoss bool
	// HasOwnerKill kills the owner of the busiest org at the start of the phase.
	HasOwnerKill bool
	// RollPercent of the instances are replaced and closed, evenly spaced over the phase. A later phase continues with the next ones.
	RollPercent float64
	// Fault applies to FaultPercent of the instances. With TargetsOwners, each machine selects those that write most for their peers.
	Fault         InstanceFault
	FaultPercent  float64
	TargetsOwners bool
	// PausePercent is the share of the time for which each instance is paused.
	PausePercent float64
	// HasGrowth starts the run with a tenth of the instances, and the others evenly spaced over the phase.
	HasGrowth bool
	// ProfileModifiers is appended to Options.Profile during the phase.
	ProfileModifiers string
}

// Phases is the value of the repeatable flag --phase.
type Phases []Phase

// Type implements pflag.Value.
func (*Phases) Type() string { return "phase" }

// String implements pflag.Value.
func (*Phases) String() string { return "" }

// phaseSyntax is the value of one --phase.
const phaseSyntax = "DURATION[,name=N][,load=F][,kill=PERCENT][,skew=D][,pause=PERCENT][,restart][,kill-owner][,roll[=PERCENT]][,grow][,node-loss]" +
	"[,latency=MIN-MAX][,bucket-limit=F][,refusals=PERCENT]" +
	"[,throttle|steal|freeze|flap|no-put|slow-store|slow-zone|peer-cut|store-cut|isolate[=PERCENT]][,owners]"

// Set appends a phase in phaseSyntax.
func (p *Phases) Set(text string) (err error) {
	phase, fields := Phase{Name: strconv.Itoa(len(*p) + 1), LoadFactor: 1}, strings.Split(text, ",")
	phase.Duration, err = time.ParseDuration(strings.TrimSpace(fields[0]))
	for _, field := range fields[1:] {
		err = cmp.Or(err, phase.setField(strings.TrimSpace(field)))
	}
	switch {
	case err != nil:
		return err
	case phase.Duration < time.Second || phase.Duration%time.Second != 0:
		return errors.New("the duration must be a positive whole number of seconds")
	case phase.Name == "" || !namePattern.MatchString(phase.Name):
		return errors.New("name takes 1 to 64 letters, digits, '.', '-' and '_'")
	case slices.ContainsFunc(*p, func(other Phase) bool { return other.Name == phase.Name }):
		return fmt.Errorf("another phase has the name %q", phase.Name)
	case !isInRange(phase.LoadFactor, minLoadFactor, maxLoadFactor):
		return errors.New("load must be from 0.001 to 100")
	case phase.KillPercentPerMinute != 0 && !isInRange(phase.KillPercentPerMinute, 0.001, maxKillPercentPerMinute):
		return errors.New("kill must be 0, or from 0.001 to 6000")
	case !isInRange(phase.FaultPercent, 0, 100) || !isInRange(phase.PausePercent, 0, 100) || !isInRange(phase.RollPercent, 0, 100):
		return errors.New("the percentage of pause, roll or a fault must be from 0 to 100")
	case phase.TargetsOwners && (phase.Fault == "" || phase.Fault.takesMachines()):
		return errors.New("owners requires a fault of single instances, such as freeze")
	case phase.HasGrowth && p.hasGrowth():
		return errors.New("only one phase can have grow")
	case phase.ClockSkew < 0:
		return errors.New("skew must not be negative")
	}
	*p = append(*p, phase)
	return nil
}

func (p *Phase) setField(field string) (err error) {
	switch key, value, _ := strings.Cut(field, "="); {
	case key == "name":
		p.Name = value
	case key == "load":
		p.LoadFactor, err = strconv.ParseFloat(value, 64)
	case key == "kill":
		p.KillPercentPerMinute, err = strconv.ParseFloat(value, 64)
	case key == "skew":
		p.ClockSkew, err = time.ParseDuration(value)
	case slices.Contains(instanceFaults, InstanceFault(key)):
		if p.Fault != "" {
			return fmt.Errorf("one phase cannot have both %s and %s", p.Fault, key)
		}
		if p.Fault, p.FaultPercent = InstanceFault(key), 100; field != key {
			p.FaultPercent, err = strconv.ParseFloat(value, 64)
		}
	case key == "pause":
		p.PausePercent, err = strconv.ParseFloat(value, 64)
	case key == "latency" || key == "bucket-limit" || key == "refusals":
		p.ProfileModifiers += "," + field
		err = control.ValidateProfile(control.ProfileStandard + control.Profile(p.ProfileModifiers))
	case field == "grow":
		p.HasGrowth = true
	case field == "roll":
		p.RollPercent = 100
	case key == "roll":
		p.RollPercent, err = strconv.ParseFloat(value, 64)
	case field == "kill-owner":
		p.HasOwnerKill = true
	case field == "owners":
		p.TargetsOwners = true
	case field == "restart":
		p.HasRestart = true
	case field == "node-loss":
		p.HasNodeLoss = true
	default:
		err = fmt.Errorf("unknown field %q, expected %s", field, phaseSyntax)
	}
	return err
}

func (p *Phases) hasGrowth() bool {
	return slices.ContainsFunc(*p, func(phase Phase) bool { return phase.HasGrowth })
}

// getPhases returns o.Phases, or one phase of o.Duration if there are none.
func (o *Options) getPhases() []Phase {
	if len(o.Phases) == 0 {
		return []Phase{{Duration: o.Duration, LoadFactor: 1}}
	}
	return o.Phases
}

// getBoundaries returns the start of each phase and the end of the last, as
// offsets from the start of the warm-up.
func (o *Options) getBoundaries() []time.Duration {
	boundaries := []time.Duration{o.WarmUp}
	for index, phase := range o.getPhases() {
		boundaries = append(boundaries, boundaries[index]+phase.Duration)
	}
	return boundaries
}

// getWindowDuration returns the length of all phases together.
func (o *Options) getWindowDuration() time.Duration { return slices.Max(o.getBoundaries()) - o.WarmUp }

func (o *Options) hasKills() bool {
	return slices.ContainsFunc(o.Phases, func(phase Phase) bool { return phase.KillPercentPerMinute > 0 })
}

func (o *Options) countNodeLosses() (count int) {
	for _, phase := range o.Phases {
		if phase.HasNodeLoss {
			count++
		}
	}
	return count
}

func (o *Options) getMaxClockSkew() time.Duration {
	return slices.MaxFunc(o.getPhases(), func(a, b Phase) int { return cmp.Compare(a.ClockSkew, b.ClockSkew) }).ClockSkew
}
