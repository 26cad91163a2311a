# Heads on machines whose hosts take CPU time

## What the runs at full load show

Three steady windows of 9cee9332 on 120 machines, and the quiet phases between their faults:

- The stolen share has a median of 6 to 10%, a tenth of the machines lose over 28%, and the worst 55%. The shares of two consecutive phases have a correlation of 0.54 to 0.78.
- A timer is late by 0.8 ms in the median, by 9 to 14 ms at the p99, by 33 to 64 ms at the p99.9, and by up to 555 ms.
- The twelve busiest members were on machines with a median of 3 to 6%. So the rule worked on average.
- The member with the largest part of the slowest publishes was on a machine with 19, 17 and 2%. Of the 24 listed members, 10 were on machines with over 15%.
- **A quarter to two fifths of the slowest 1% arrived at eight machines,** most of which lost over 25%. No placement of heads helps those callers.

## The model

`TestVirtual -cores=1 -stolen-share=0.09` stops the five instances of each machine together. A machine's share is log-normal, and half of its variance is drawn again every 5 s.
A stall lasts 2 ms on average at a share of 10%, and 31 ms at 55%. The model has no stalls of storage nodes, and none in the network.
