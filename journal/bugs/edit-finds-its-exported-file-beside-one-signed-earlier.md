# An edit finds its exported file beside one that was signed earlier

Area: Git

**Found by** a tester of the Git connector. After a bundle import, Git's edit went into another file that had taken the path.

**Cause.** An export's token means nothing in the other cluster, so its files were found by stamps. A change can be sent long after it is signed.

**Fix.** A bundle import keeps the order of packs, so the path is read at the cut that ends with the export's last operation. If the file there has the exported bytes, it is the one. Stamps remain for the rest, since that cut can have work which the bundle lacks.

**Test.** `checks/bugs/tests/git/edit-finds-its-exported-file-beside-one-signed-earlier.py`.

**Cost.** One more read for such an export.
