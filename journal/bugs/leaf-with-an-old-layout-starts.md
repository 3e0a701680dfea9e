# A leaf with an old layout starts

Area: The feed and the layout

**Found by** a tester of the operator's tools. After every seat had been moved, a leaf that was set up from its folder stayed `starting` for ever.

**Cause.** The folder had the first layout, whose addresses were all dead, and a leaf hears of layouts only on links that it dials.

**Fix.** The node that watches the others gives its layout to any that is not settled. Commands that change the directory also bring every folder's layout up to date.

**Test.** `checks/bugs/tests/feed/leaf-with-an-old-layout-starts.py`.

**Cost.** One call every 5 s to each node that is not ready.
