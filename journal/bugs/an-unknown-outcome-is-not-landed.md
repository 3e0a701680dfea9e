# An outcome that could not be read is not called landed

Area: Clients

Found by a tester who checked a record of clients under faults. The nodes stalled just after a change was held. `land` printed `Landed` and `"held":
false`.

**Cause.** The result of a failed read-back had the default for `held`.

**Fix.** The command says `Saved`. `held` is null in JSON, `None` in Python, and true in Rust, where `read_back` tells.

**Test.** `checks/bugs/tests/clients/held-land-never-says-not-held.py`.

**Cost.** `held` has a third value.
