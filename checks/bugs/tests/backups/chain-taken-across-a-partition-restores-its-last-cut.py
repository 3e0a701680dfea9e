"""Each region writes all the time. Backups that go on from each other are taken before a partition, on one side of it, and after it.
Right: the chain replays and restores to the digests of its last cut, with the other side's late work, and has nothing twice.
A gap, another repository, and a name that would replace a link are refused."""

import warnings

from clusterlab import *

warnings.simplefilter("ignore")
confine()
c = Cluster(*PATIENT, "--nodes", "3", "--regions", "3", "--placement", "regional").as_default()
landed, over = {node: 0 for node in c.nodes}, threading.Event()
writers = {node: c.client(node, node) for node in c.nodes}


def write(node):
    while not over.is_set():
        with contextlib.suppress(ogv.Error):
            writers[node].land(ogv.create(f"{node}/{os.urandom(8).hex()}", "text\n"), message="Add")
            landed[node] += 1


def more_work():
    before = dict(landed)
    until(lambda: all(landed[node] > before[node] + 20 for node in landed), 60) or unset("no work", landed)


def export(name, base, *options):
    return cli("bundle", "export", ROOT / name, *(("--base", ROOT / base) if base else ()), *options)


def refusal(*args):
    done = execute(*args)
    return done.stderr if done.returncode == 1 else ""


def digests(answer):
    return {name: value for name, value in answer.items() if name != "token"}


for node in c.nodes:
    threading.Thread(target=write, args=(node,), daemon=True).start()
more_work(), export("0", None)
more_work(), export("1", "0")
watchers = c.client("ada"), c.client("bob", "west-1")
c.admin("cut", "west")
until_apart(*watchers)
more_work(), export("2", "1", "--at", watchers[0].latest())
more_work(), c.admin("heal")
until(lambda: run("bundle", "export", ROOT / "3", "--base", ROOT / "2")[0] == 0, 60) or unset("no heal")
more_work()
last = export("4", "3")["token"]
over.set()

chain, wanted = [ROOT / name for name in "20413"], digests(cli("digest", "--at", last))
whole = export("whole", None, "--at", last)["bytes"]
copy = Cluster(*PATIENT, "--nodes", "1", "--restore", *chain, name="copy")
other = Cluster(*PATIENT, "--nodes", "1", name="other")
export("foreign", None, "--url", other.url())
gapped = [it for it in chain if it.name != "2"]
right = {
    "replay": digests(cli("replay", *chain)) == wanted,
    "restore": digests(cli("digest", "--url", copy.url())) == wanted,
    "size": sum(it.stat().st_size for it in chain) < whole + 5000,
    "gap": '/3 goes on from "2"' in refusal("replay", *gapped),
    "restored gap": '/3 goes on from "2"' in refusal("serve", ROOT / "gap", "--restore", *gapped),
    "foreign link": "foreign are of different" in refusal("replay", *chain, ROOT / "foreign"),
    "foreign base": "another repository" in refusal("bundle", "export", "5", "--base", ROOT / "foreign"),
    "own base": "another name" in refusal("bundle", "export", ROOT / "4", "--base", ROOT / "4", "--force"),
    "needed link": "stays as it is" in refusal("bundle", "export", ROOT / "1", "--base", ROOT / "4"),
    "newer base": "no base" in refusal("bundle", "export", "5", "--base", ROOT / "whole", "--at", watchers[0].token),
}
verdict(all(right.values()), right)
