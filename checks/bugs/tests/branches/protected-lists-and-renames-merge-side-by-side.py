"""Eight approved branches each add an entry to one protected list, and rename a protected file. All are submitted at once.
Wrong: the gate refuses one as not being its branch's net change. Right: all are merged, and the list has each entry once."""

from concurrent.futures import ThreadPoolExecutor

from clusterlab import *

c = Cluster(*ONE).as_default()
ada, bob, names = c.client("ada"), c.client("bob"), [f"fix{n}" for n in range(8)]
files = {".ogvrules": "src/NEWS=all\n", "src/NEWS": "news\n"} | {f"src/{it}": "line\n" for it in names}
ada.land(*(ogv.create(path, text) for path, text in files.items()), message="Start")
cli("protect", "src")
for name in names:
    ada.start_branch(name)
    on = ada.on(name)
    on.land(
        on.read("src/NEWS").append(f"{name}\n"), on.read(f"src/{name}").move(f"src/{name}.py"), message="Fix"
    )
    bob.approve(name)


def refusal(name):
    try:
        ada.submit(name)
    except ogv.Error as error:
        return str(error)


with ThreadPoolExecutor(8) as pool:
    refusals = [it for it in pool.map(refusal, names) if it]
after = tree(ada)
has_all = sorted(after["src/NEWS"].split()) == [*names, "news"] and all(
    f"src/{it}.py" in after for it in names
)
verdict(has_all and not refusals, refusals, after)
