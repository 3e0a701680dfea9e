# A delayed remade change displaces nothing

Area: Whole changes

**Found by** a tester of the core. A change was made again, and its link then stalled for 5 s. It was published over an edit that had landed meanwhile.

**Cause.** The node counted the age of the client's check from when it read the request.

**Fix.** It believes that check only for a second after the change's stamp, which goes by the cluster's clock.

**Test.** `checks/bugs/tests/whole/delayed-remade-change-displaces-nothing.py`.

**Cost.** A remade change that takes over a second to arrive may be made once more.
