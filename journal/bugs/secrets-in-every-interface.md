# Every interface refuses the secrets that a working copy does

Area: Clients

**The problem.** A tester landed ogv's own key file and an ignored `.env` over MCP and from Python. The guard was in the working copy's code, and history keeps what it gets.

**The rule.** A program names each file, so it is refused what `ogv land NAME` is: a key of ogv's own, and a secret that an ignore rule hides. The signs and the patterns are now in `repo`.

| Option for ignored files | Cost | |
|---|---|---|
| Read the `.gitignore` files above every new file | One more call for each change that adds a file, and the top one becomes a hot file. Programs that land build outputs break. | No |
| Keep them in a cache | It misses a rule that has just landed, which is when a secret is written. | No |
| Read them only for a plain secret, such as `.env` | It misses `config/local.yml` with a password. | No |
| Read them if the path or the first 16 KiB have any word that goes with a secret | One call for such a file, and none for an edit. A false match matters only if a rule also hides the file. | **Chosen** |

No timing was taken. The way round is a `!` rule, so no interface needed a new argument, and the exception is on record for everyone.

A key is looked for where a caller's bytes come in: a new file, a wish, a merge, and the blocks of a draft as it is signed. What a keep or an undo writes again is passed over, since it is in history
already and must stay decidable. Nodes check nothing, so a program that builds its own operations is not guarded. Nor is a Git import, which a refusal would stop for good.

The signer's own secret was at first sought only in files and in a change's message, so a path, a review or a label kept it. It is now sought in the bytes of each operation, in the one function that signs them.
If those have it, they are searched again without the text of files, for the sake of keeps and undos.

**A synced file's group** was the same kind of leak. It is staged under `.ogv`, and only its mode was copied, so a right to read passed to the syncer's group. Staging beside the file would inherit
rightly, but leaves strays in the tree after a crash. So `access.rs` copies the group and the access list, or those that the directory passes on.

**Tests.** Under `checks/bugs/tests`: `keys/no-interface-lands-a-key-file.py`, `keys/agent-lands-no-ignored-secret-in-silence.py`, `keys/programs-are-refused-secrets-in-every-form.py` and
`copies/sync-keeps-a-files-group.py`.
