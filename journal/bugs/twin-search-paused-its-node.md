# The search for twins paused its node

An older case of a model that tested load keeps 20 days of windows on one node, which then paused for up to 0.56 s and used 1.3 cores while idle. We had put that down to packing.

A profile showed the deep search for twins. Each time that the lead asked how it was going, every lane listed its 5,760 windows again in one turn of the loop, and rebuilt the cache of keys.
The listing now gives way, and the cache is rebuilt only when the floor has risen. The node does settle: that search ended after about four minutes. Packing then took up to half a core, for 1,400 files a minute.

No test in the suite shows it, since only a time would.
