package config

import (
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// BuildConfig applies options to the defaults. It returns ErrInvalidArgument if the result is unusable.
func BuildConfig[Option ~func(*Config)](options []Option) (*Config, error) {
	c := NewConfig()
	for index, option := range options {
		if option == nil {
			return nil, fmt.Errorf("%w: the option at index %d is nil", failure.ErrInvalidArgument, index)
		}
		option(c)
	}
	switch {
	case c.OptionError != nil:
		return nil, fmt.Errorf("%w: %w", failure.ErrInvalidArgument, c.OptionError)
	case c.CacheSize < 0:
		return nil, fmt.Errorf("%w: cache size %d is negative", failure.ErrInvalidArgument, c.CacheSize)
	case c.OperationTimeout <= 0 || c.PollInterval <= 0:
		return nil, fmt.Errorf("%w: operation timeout %v and poll interval %v must be positive", failure.ErrInvalidArgument, c.OperationTimeout, c.PollInterval)
	case c.ReadLeaseDuration != 0 && (c.ReadLeaseDuration < MinReadLeaseDuration || c.ReadLeaseDuration > MaxReadLeaseDuration):
		return nil, fmt.Errorf("%w: read lease duration %v is neither 0 nor from %v to %v", failure.ErrInvalidArgument, c.ReadLeaseDuration, MinReadLeaseDuration, MaxReadLeaseDuration)
	case c.Logger == nil || c.MeterProvider == nil || c.TracerProvider == nil:
		return nil, fmt.Errorf("%w: the logger, meter provider and tracer provider must not be nil", failure.ErrInvalidArgument)
	}
	for id, function := range c.MergeFunctions {
		if id.Name == "" || function == nil {
			return nil, fmt.Errorf("%w: merge function %q version %d needs a name and a function", failure.ErrInvalidArgument, id.Name, id.Version)
		}
	}
	return c, nil
}
