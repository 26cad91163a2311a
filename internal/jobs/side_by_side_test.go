package jobs

import "testing"

// Version 0.5 let an import rewrite the equal values of another, without an entry in that one's log.
func TestImportsThatEarlierReleaseRanSideBySideAreCanceled(t *testing.T) {
	runWithReversals(t, func(f fixture) {
		second := newRequest("second", KindImport, "a")
		second.KeepsRawImports = true
		f.runJob(newRequest("first", KindImport, "a"), newImporter("a/1=new a/4=new", errCrash), errCrash)
		f.runJob(second, newImporter("a/1=new a/4=new a/5=new", errCrash), errCrash)
		f.cancelJob("second", nil, "a/1=new a/2=old a/3=old a/4=new")
		f.cancelJob("first", nil, "a/1=old a/2=old a/3=old")
	})
}
