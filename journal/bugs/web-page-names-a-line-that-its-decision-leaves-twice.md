# The web page names what its decision left

Area: Clients

**Found by** a review of the design. A moved line was doubled, and the page did not say so.

**Cause.** The page's answer to a decision lacked `left`.

**Fix.** It has that, and the page shows it.

**Test.** `checks/bugs/tests/clients/web-page-names-a-line-that-its-decision-leaves-twice.py`.

**Cost.** None.
