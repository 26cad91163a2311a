# Resolving inserts in batches

## Problem

Without peers, a million publishes cost $19.70, and $5 of that was the PUT that resolves the slug's intent. A slug's head has one write in 10 s, each from another instance, so that PUT is never shared.

## Options

| Option | Verdict |
| --- | --- |
| The next writer resolves the intent in its Prewrite | Not built. It would have to look up the status first, which adds a round trip to every publish |
| Fewer slug heads | Not built. Only the requests of one instance share a PUT, and more writers would lose races |
| **The intent stays. The writer that finds eight looks them up after its own commit, and resolves all with one PUT** | Below |

`TestVirtual -scale=0.1 -tick=1ms -records=1 -read-factor=0.02 -warm-up=8s -duration=150s`, one run: $15.98, 2.58 PUTs per commit instead of 3.42, and `publish` at 175 / 312 / 372 ms
(p50, p99, p99.9). A head takes 80 s to collect its first batch, so a short run understates the bill. From second 90 on it is $16.43.

## What it costs

The first reads of such a key look up its status, which is one more round trip, or more once the commit record is in a tree. They then resolve it, as they would the intent of a dead writer.
So only the intent of one small insert waits, never one in a combined head, and only after its instance has committed 24 of them: a command or a quiet application resolves at once.

No stored field marks these intents. Others recognise them by their shape, and so also leave an abandoned insert alone until a batch or a call for its key meets it.

They also made `abandoned` report a growing backlog in short runs. In 240 s at scale 0.01, the count of all intents rose for 50 s and then stayed between 2,000 and 2,440.
The oldest abandoned intent was 3.3 s old, and the benchmark now judges that age.
