# The mirror gives each claim to its author

Area: Git

Found by a tester of working copies and Git. About a tenth of concurrent changes to several files were in another author's commit.

**Cause.** The step that publishes a claim was given the claim's author and not its files, which then went to the pack's last operation.

**Fix.** It gets the files too. Claims and other steps stand for nothing. Files that trade paths now join only their own changes, and not the whole
pack.

**Cost.** The operations of a pack that has several are fetched, to tell claims from others; not measured.

**Test.** [`mirror-keeps-each-author.sh`](../../checks/bugs/tests/git/mirror-keeps-each-author.sh).
