# Finalizing format 3

## Problem

Version 0.4 finalized an upgrade by changing the creation marker. A running process never reads that again, so it kept committing, and on a database from format 1 the call did nothing.
New features could therefore never rely on the absence of older writers.

## Options

| Option | Verdict |
| --- | --- |
| Instances poll the marker | Not built. A paused process commits after any interval, and released versions do not poll |
| Pause all writes, and convert | Not built. It is an outage that grows with the count of partitions |
| **Rewrite every head in format 3, beside the load** | Chosen. An older process cannot read the new revision, and its PUT in flight fails on the ETag |

A head's watermark rises with its format. Without that, a current owner or combiner would apply a request that an older process had posted. A fence then ends the closures of
current instances that ran while the upgrade was pending. The marker stores the stage, so any call resumes. [The storage format](../docs/internals/storage-format.md#upgrades) lists the steps.

## The delay of commits

`fleet --scale 0.1 --api table` with 200,000 records in virtual time, one run each. Every operation was answered, without a violation.

| Mode | Finalization | Slowest `publish` before | During and after | p99 before | During and after |
| --- | --- | --- | --- | --- | --- |
| Store-only | 18 s | 605 ms | 1,066 ms | 331 ms | 353 ms |
| Peer | 10 s, with a wait of 8 s | 444 ms | 559 ms | 273 ms | 320 ms |

The first attempt at this table showed no delay at all, and a finalization of 1 s. It had opened the wrong prefix, and finalized an empty database.

## A fenced member stayed the owner

With real processes of version 0.4 still running, the commits of a current member failed after 57 s of retries. A fenced member still answers pings, so it kept its heads, and it can never reload them.
The virtual tests had no older member, and did not show it.

| Option | Verdict |
| --- | --- |
| Empty the roster | Not built. All members would join again under load |
| A version in the member's ID | Not built. Version 0.4 takes any other role bits for version 0.2 |
| **A flag in every message, required once the roster has format 3** | Chosen. Version 0.4 ignores the flag. Its members then count as unreachable, and the usual failover applies |

Finalization now rewrites the roster first, and waits 8 s, in which every member polls it. In the next run of `TestFleetRollsForwardAndBackAndFinalizes`, the slowest commit took 127 ms on the file store.

## What stays of older versions

Only code for their stored data. `head/late_append.go` looks like support for running processes, but versions 0.1 to 0.3 can have left a committed append as an intent below a later write of its key.
Finalization resolves that intent, and would lose the write without it. [Format 1 is exported](bug-backup-before-finalization.md) from a private copy.

## Rehearsal with released binaries

A peer fleet of separate processes went from version 0.4 to 0.5, back, and forward again, and was then finalized under load. One member was killed in each deployment.
The store was the stand-in with the standard profile, with about 20 partitions. Other work kept the machine's load average near 190 on 32 cores, so the times are noisy.
Every call was recorded, and checked for atomicity, unique values, the real-time order of reads and closures, and histories. One feed cursor passed through all versions.

| Commit | Members | Calls | Violations | Slowest commit before / during / after finalization, ms |
| --- | --- | --- | --- | --- |
| `dfa20268` | 8 | 33,222 | 0 | 733 / 752 / 537 |
| `a71eaea4`, with read leases | 12 | 91,913 | 0 | 498 / 650 / 961 |

Only the calls in flight on the killed members had no answer. In the first run, the first commits of two new members took up to 2.9 s; the cause was not determined.

Versions 0.1 to 0.4 each wrote tables, indexes, logs, histories, idempotency records and cursors, and their exports and backups. Version 0.5 gave the same answers
before and after finalization and in each restore, except for two refusals: a replay under an undeclared prefix of version 0.1, and a feed cursor after the import of an export
of version 0.2, which names no database.

The product needed no change, and the runbook two. It showed an export that version 0.1 cannot import. It also did not say that a restore `--as-of` undoes later erasures,
even those in a later backup at the same URL.
