# Where the time goes at full load

## Questions for real machines

One machine holds a tenth of the full load and a hundredth of its records. Version 0.5 has run on real machines only with 58 million records.

1. Does the loader fill a partition of 96 million entries in minutes, and how much disk does that take? Version 0.5 has a third of the partitions of 0.4, and one process loads each.
   The smallest cluster for that has three storage nodes and one client, with a twentieth of the dataset.
2. What are the latency and the bill of 600 instances with 2 billion records, with and without read leases, and where does a publish spend its time?
3. Does the table of faults hold at that size, and do 3 million waiting agents stay current?
