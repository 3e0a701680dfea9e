# Input: an agent and then Ada land a file each, in a pack that is later lost. A backup is taken, and then the agent is revoked.
# The admin accepts the loss and imports the backup, as the manual says.
# Without the fix: the import stops at the agent's work. Right: both files are back.
from rescue import *

serve("ada")
new_key("helper", "--agent", who="ada")
land = lambda name: who(name).land(ogv.create(name, os.urandom(1000).hex()), message="lost")
log = log_of(lambda: (land("helper"), land("ada")))
cli("bundle", "export", "backup")
cli("key", "revoke", "helper", who="ada")
damage(log)
until(lambda: not server.admin("accept-loss", "--yes")[0], 30) or unset("the loss was not accepted")
imported, files = run("bundle", "import", "backup"), [it["path"] for it in cli("ls")["files"]]
verdict(files == ["ada", "helper"], imported, files)
