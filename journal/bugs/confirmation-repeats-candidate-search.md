# The leader repeated its search for candidates while repairs were open

**Found by** a profile of the simulation's scenarios `two-outages` and `growth`. Their tests took about 250 s of their 600 s, and timed out on a loaded machine.

**Cause.** In each round of confirmations, `find_open_ranges` called `list_candidates` for every segment of every open change. While fewer than nine holders are
stable, each call walks the whole ring. So after a mass failure, a round took time cubic in the number of members, although the candidates depend only on the view.

**Fix.** `RepairTracker` keeps each segment's candidates until the view changes, or every change is confirmed.

**Test.** No test asserts a speed. With the profile `simulation` on a loaded machine, seed 0 of `two-outages` fell from 137 s of CPU time to about 30 s, and that of `growth` from
109 s to about 22 s. Both runs have the same virtual time and the same number of packets as before.

**Cost.** While a repair is open, the leader keeps at most 64 lists for each member, of at most 128 nodes each.
