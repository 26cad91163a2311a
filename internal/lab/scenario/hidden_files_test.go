package scenario_test

import (
	"path"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestTemporaryFileOfServerIsNotAHead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1")
		directory, name := path.Split(c.getHeadName("a"))
		_, err := c.operator.PutObject(c.t.Context(), directory+"."+name+".tmp", []byte("partial"), objectstore.NoETag)
		requireNoError(c.t, err)
		c.collectGarbage()
		c.requireIntact()
	})
}
