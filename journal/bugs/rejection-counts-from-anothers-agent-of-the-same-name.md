# Two people's agents of one name are two reviewers

Area: Branches and review

**Found by** a tester of the gate. One agent's rejection did not count on a branch of another person's agent of the same name.

**Cause.** Equal names were taken for one identity, though an agent's name is only unique under its sponsor.

**Fix.** A name is compared together with the person behind it. An author's rejection now counts too, so nobody can silence a reviewer by making it look like an author.

**Test.** `checks/bugs/tests/branches/rejection-counts-from-anothers-agent-of-the-same-name.py`, and `agents_of_one_name_are_one_only_under_one_person`.

**Cost.** None.
