# Any sound neighbour takes a search

Area: The feed and the layout

Found by a tester of the core. A node and its three nearest neighbours had all lost their links to another. Searches failed there, though a fifth node
answered them.

**Cause.** Detours took turns among the nodes that were left after the route was cut to three a region.

**Fix.** They take turns among all. Each call still makes one detour.

**Test.** `checks/bugs/tests/feed/any-sound-neighbour-takes-a-search.py`.

**On the way.** Nothing failed.

**Cost.** None.
