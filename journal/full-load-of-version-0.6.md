# The full load after the fixes of the collapses

## Questions for real machines

The fixes of the peer cuts, the bucket limit and the clock steps have run only in virtual time, which has hidden a collapse three times. Only 600 instances with 2 billion records can answer these:

1. Which of the faults still collapse, with a database of format 4?
2. What does a busy owner compute, and do the slowest publishes follow the stolen CPU time of its machine?
3. Do twice as many heads lower the p99 on the same trees, and what do they cost?
4. After the changes that follow from those answers: how do version 0.5 and the new code compare on the same machines, and what gives way at twice the load?
