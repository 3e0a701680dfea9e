# Input: an agent's short grant runs out. The admin revokes all of its sponsor's agents, and the sponsor then grants its key again.
# Right: it cannot write. CONTROL=1: its grant is still in force at the revocation.
from lab import *

os.environ["OGV_URL"] = cluster_up("c", *ONE)[0]["url"]
new_key("ada"), new_key("bot", "--agent", "--expires", "1m" if CONTROL else "2s", who="ada")
key = cli("key", "show", who="bot")["key"]
time.sleep(3)
stopped = cli("key", "revoke", "--sponsor", "ada")["revoked"]
renewal = run("key", "grant", key, "--name", "bot", "--agent", "--expires", "1h", who="ada")
put("project/f", "x\n")
landed = run("import", "project", who="bot")
verdict(landed[0] != 0, "revoked:", stopped, "\nrenewal:", renewal, "\nwrite:", landed)
