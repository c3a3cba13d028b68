# Cached local targets

**Problem.** Nearly all 48 million messages a second of `matches-cores` are local, and each passed the route cache and the registry's table. With the prefetching
that hid some of their misses, those two took 22% of a data loop in one process of four cores, and 20% on the fleet.
