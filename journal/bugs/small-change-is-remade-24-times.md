# A small change is made again as often as a large one

Area: Clients

**Found by** a tester of clients. It was held after 4 remakes, where the manual says 24.

**Cause.** After four refusals the claim was sent without its plan.

**Fix.** It keeps the plan, unless a remake has failed.

**Test.** `checks/bugs/tests/clients/small-change-is-remade-24-times.py`.
