# A cut-off claim blocks nothing

Area: Whole changes

**Found by** a tester of overload. In a `regional` cut, a change waited until its time was up for a rival whose end was on the other side.

**Cause.** It waited for every pending rival.

**Fix.** While its look is incomplete, a driver stops waiting after 4 s for a rival that another region has saved. The two meet at the heal, as any rivals across a cut
do.

**Test.** `checks/bugs/tests/whole/cut-off-claim-blocks-nothing.py`.

**Cost.** Each change on those lines takes 4 s longer during the cut.
