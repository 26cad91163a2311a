// Package releases tests that what each release has stored still opens, migrates and imports.
//
// testdata/VERSION*.json were written by that release's own code, and never change. To add a release, copy the files of
// testdata/generator up to its version into a new directory of its checkout, and run "go test" there with FIXTURE_PATH set.
package releases
