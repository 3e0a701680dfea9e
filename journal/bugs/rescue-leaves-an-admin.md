# A rescue leaves an admin

Area: Backups

**Found by** a tester of the operator's tools. The founder had revoked their own key after granting another admin. That grant was lost, the revocation was saved again, and nobody was an admin any more.

**Cause.** A revocation does not have the other admin's grant as a parent.

**Fix.** A revocation of the last admin is given up, and a later run saves it once a backup has brought the grant. The list of what is given up now says what a grant or a revocation does, where it had an empty message.

**Test.** `backups/rescue-leaves-an-admin.py`.

**Cost.** The founder's key works again until then.
