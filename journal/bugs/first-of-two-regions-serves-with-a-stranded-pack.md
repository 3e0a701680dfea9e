# The first of two regions serves with a stranded pack

Area: The feed and the layout

**Found by** a tester of the core. West was lost during two writes. East then answered `behind` to reads, and took no edit even after `cluster outlive machine`.

**Cause.** East had a saved pack that rested on one which never left west. `latest` and each edit's check waited for it. Only `regional` placement allowed for that.

**Fix.** Those cuts leave out the packs that rest on a pack which another region has saved alone, while its group is unheard and the pack has not come.

**Test.** `checks/bugs/tests/feed/first-of-two-regions-serves-with-a-stranded-pack.py`.

**Cost.** None. Such a `latest` says that it is incomplete.
