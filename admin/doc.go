// Package admin loads, backs up, restores, inspects and checks Ledger databases.
//
// [BackUpDatabase], [ExportRecords], [InspectDatabase], [VerifyDatabase] and [CollectGarbage] are safe
// beside running instances. [RestoreDatabase], [ImportRecords] and [LoadPlan] take the store instead of
// an open database, because they can create one. VerifyDatabase does so to bypass the caches.
package admin
