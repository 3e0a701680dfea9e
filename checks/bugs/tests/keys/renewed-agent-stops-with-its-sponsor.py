# Input: Bob has an agent, and an admin renews its key as the manual says. Bob runs `key revoke --sponsor bob`, and then the admin revokes Bob.
# Wrong: Bob is refused, and the agent goes on writing after both. Right: it is stopped, or the renewal is refused. CONTROL=1 has Bob renew it.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "old\n"})
os.environ["OGV_URL"] = c.url()
as_bob, bot = ("--key", c.key("bob")), ("--name", "bot", "--agent")
cli("key", "new", "bot.key", *bot, "--expires", "1h", *as_bob)
run(
    "key",
    "grant",
    json.loads(get(ROOT / "bot.key"))["public"],
    *bot,
    "--expires",
    "8h",
    *(as_bob if CONTROL else ()),
)
own = run("key", "revoke", "--sponsor", "bob", *as_bob)
cli("key", "revoke", "bob")
try:
    ogv.connect(key=f"{ROOT}/bot.key").land(ogv.create("b", "x\n"), message="after both")
    verdict(False, "the agent has landed a change; Bob got", own)
except ogv.Error as error:
    verdict(error.code == "revoked_key" and not own[0], error, own)
