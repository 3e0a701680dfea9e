# A merged export is matched to its own files although their paths were reused

Area: Git

**Found by** testers of clients and of the operator's tools. Git's change went into another file that had since been given the path, with no word or with a false conflict.

**Cause.** An export's old paths were looked up in the last imported commit, where Git may have reused them. And if a bundle or a rescue had left its token with no meaning, its new paths were looked up in the present tree, where people may have.

**Fix.** A file that had never had the path at the export's cut is not the one that left it. With no cut, a new path means the last file that was given it by the stamp of the export's newest operation.
If that operation was imported, and so has Git's date, the export's own date counts.

**Test.** `merged-export-spares-a-path-that-git-reused.sh` and `edit-finds-its-exported-file-after-a-bundle.sh`, in `checks/bugs/tests/git`.

**Cost.** A search of history for each such path. With no cut, the answer depends on clocks. Not measured.
