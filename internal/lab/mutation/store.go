package mutation

// storeMutations break the handling of stores that reject requests or ignore conditions.
var storeMutations = []Mutation{
	{"rejected-probe-passes", scenarios, "TestStoreIsProbedWhenWritePermissionArrives", []Edit{
		{"internal/storeio/conditions.go", `c.isUnverified.Store(err != nil)`, ``},
	}},
	{"rejection-ignores-other-copies", scenarios, "TestRejectionAfterUnansweredPutHasUnknownOutcome", []Edit{
		{"internal/storeio/swap.go", `x.unrejectedPutCount == 0`, `x.rejection != nil`},
	}},
	{"rejection-ignores-stored-posting", scenarios, "TestRejectionAfterStoredPostingHasUnknownOutcome", []Edit{
		{"internal/delivery/outbox/outbox.go", `p.storedCount > 0`, `false`},
	}},
	{"failed-condition-skips-directory-sync", "objectstore/filestore", "TestEveryAnswerAboutObjectFollowsDirectorySync", []Edit{
		{"objectstore/filestore/put.go", `err == nil || errors.Is(err, objectstore.ErrPreconditionFailed)`, `err == nil`},
	}},
	{"put-has-no-checksum", "objectstore/s3store", "TestOnlyPutHasSignedChecksumAndEncryptionHeaders", []Edit{
		{"objectstore/s3store/client.go", `httpRequest.Header["Content-Md5"] =`, `_ =`},
	}},
}
