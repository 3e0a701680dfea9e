# Input: Ada grants an agent, which lands a file, and she revokes it. Bob lands one too. A copy that is restored from before lacks all that, and its admin grants the agent's key again. The backup is then imported.
# Without the fix: the import stops for good at her grant, or at her revocation. Right: it brings both files. CONTROL=1 has no second grant.
from rescue import *

serve("ada", "bob")
cli("bundle", "export", "early.bundle")
new_key("fixer", "--agent", who="ada")
key = cli("key", "show", who="fixer")["key"]
who("fixer").land(ogv.create("fix", "fix\n"), message="fix")
cli("key", "revoke", key, who="ada")
who("bob").land(ogv.create("other", "bob\n"), message="other work")
cli("bundle", "export", "backup.bundle")
use_restored("early.bundle")
CONTROL or cli("key", "grant", key, "--name", "fixer", "--agent")
answer = run("bundle", "import", "backup.bundle")
files = [file["path"] for file in cli("ls")["files"]]
verdict(not answer[0] and files == ["fix", "other"], answer, files)
