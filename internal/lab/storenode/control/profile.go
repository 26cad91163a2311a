package control

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ProfileSyntax describes a Profile for the help of a flag.
const ProfileSyntax = "none, or standard or realistic with [,latency=MIN-MAX][,late-puts][,bucket-limit[=F]][,refusals=PERCENT][,object-limits]"

// The latency range of the standard profile, and the bounds of any other.
const (
	standardMinLatency, standardMaxLatency = 20 * time.Millisecond, 80 * time.Millisecond
	lowestLatency, highestLatency          = time.Millisecond, 400 * time.Millisecond
)

// Profile selects the latency and faults that a node injects: a name, and then
// modifiers separated by commas. docs/benchmarks/store-stand-in.md describes them.
type Profile string

// The profiles without modifiers.
const (
	ProfileNone      Profile = "none"
	ProfileStandard  Profile = "standard"
	ProfileRealistic Profile = "realistic"
)

// ProfileSettings is a parsed Profile.
type ProfileSettings struct {
	// Base is the profile without its modifiers.
	Base                   Profile
	MinLatency, MaxLatency time.Duration
	// HasLatePuts makes each PUT take effect just before its reply.
	HasLatePuts bool
	// BucketFactor, unless it is 0, limits the whole bucket to this multiple of the request rates of one S3 prefix.
	BucketFactor float64
	// RefusedShare of the requests get HTTP 503, at random.
	RefusedShare float64
	// HasObjectLimits limits the GETs of each object as a cluster of several machines does.
	HasObjectLimits bool
}

// ValidateProfile returns the error of ParseProfile.
func ValidateProfile(profile Profile) error {
	_, err := ParseProfile(profile)
	return err
}

// ParseProfile returns the settings that profile selects.
func ParseProfile(profile Profile) (ProfileSettings, error) {
	if profile == ProfileNone {
		return ProfileSettings{Base: ProfileNone}, nil
	}
	fields := strings.Split(string(profile), ",")
	settings := ProfileSettings{Base: Profile(strings.TrimSpace(fields[0])), MinLatency: standardMinLatency, MaxLatency: standardMaxLatency}
	if settings.Base != ProfileStandard && settings.Base != ProfileRealistic {
		return ProfileSettings{}, fmt.Errorf("unknown profile %q: expected %s", profile, ProfileSyntax)
	}
	for _, field := range fields[1:] {
		if err := settings.applyModifier(strings.TrimSpace(field)); err != nil {
			return ProfileSettings{}, fmt.Errorf("profile %q: %w", profile, err)
		}
	}
	return settings, nil
}

func (s *ProfileSettings) applyModifier(field string) error {
	switch key, value, _ := strings.Cut(field, "="); {
	case key == "latency":
		minText, maxText, _ := strings.Cut(value, "-")
		minimum, minErr := time.ParseDuration(minText)
		maximum, maxErr := time.ParseDuration(maxText)
		if minErr != nil || maxErr != nil || minimum < lowestLatency || maximum < minimum || maximum > highestLatency {
			return errors.New("latency must be an ascending range within 1ms-400ms, such as 5ms-20ms")
		}
		s.MinLatency, s.MaxLatency = minimum, maximum
	case key == "bucket-limit":
		factor, err := strconv.ParseFloat(cmp.Or(value, "1"), 64)
		if isValid := err == nil && factor >= 0.001 && factor <= 1000; !isValid {
			return errors.New("bucket-limit must be from 0.001 to 1000")
		}
		s.BucketFactor = factor
	case key == "refusals":
		percent, err := strconv.ParseFloat(value, 64)
		if isValid := err == nil && percent >= 0 && percent <= 100; !isValid {
			return errors.New("refusals must be from 0 to 100")
		}
		s.RefusedShare = percent / 100
	case field == "late-puts":
		s.HasLatePuts = true
	case field == "object-limits":
		s.HasObjectLimits = true
	default:
		return fmt.Errorf("unknown modifier %q: expected %s", field, ProfileSyntax)
	}
	return nil
}
