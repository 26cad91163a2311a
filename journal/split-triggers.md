# Splits that did not happen

These triggers have been replaced by [one layout rule](layout-rule.md).

## Problem

800 random keys of 4,000 bytes per second overloaded one partition for 15 s, and it never split.

| Load | Failed commits | Cause |
| --- | --- | --- |
| One instance | 23% | Only a lost race allowed a split. One writer shares its PUTs, but a head runs one flush at a time |
| Ten instances, keys behind a 130-byte prefix | 28% | Samples were cut at 128 bytes, so all were equal |

Both now fail under 1%, in one run each.

## Options

| Option | Verdict |
| --- | --- |
| Count a full buffer as a lost race | Not built. The pieces inherit that, and would split until no two requests share a PUT |
| **Split into at most 8 while the buffers hold a quarter of their limit** | Chosen. It stops once the flushes keep up |
| Cut samples 128 bytes after their common prefix | Not built. Two families with long prefixes have none in common |
| **Keep whole keys, and fewer samples of long ones** | Chosen. Keys of 1 KiB get 16 samples, and so 8 pieces. The format is unchanged |

The thresholds moved to `internal/policy`, which therefore lies below `internal/format`.
