"""While `ogv serve` runs, its data is renamed, mounted over, put back from a copy, or has a log removed or written over.
Ada lands straight after each. The server is then killed, and started on what its path leads to.
Wrong: her change was acknowledged, and is gone. Right: it is refused, retryably, with an alarm, and a backup still has all her
earlier work. A server whose data is put back goes on by itself. `CONTROL=1` does nothing to the data."""

from storelab import *


def swap(folder):
    os.rename(folder, f"{folder}.old")
    shutil.copytree(f"{folder}.old", folder)


def mount_over(folder):
    shutil.copytree(folder, f"{folder}.old")
    small_file_system(folder, "64m")
    shutil.copytree(f"{folder}.old", folder, dirs_exist_ok=True)


faults = {
    "renamed": lambda data, log: os.rename(data, f"{data}.old"),
    "emptied": lambda data, log: subprocess.run(["find", data, "-mindepth", "1", "-delete"], check=False),
    "mounted over": lambda data, log: mount_over(data),
    "swapped": lambda data, log: swap(f"{data}/packs"),
    "log removed": lambda data, log: os.remove(log),
    "log written over": lambda data, log: os.truncate(log, 10),
}
wrong = {}
for name, fault in faults.items():
    server = Served()
    server.dir = f"{ROOT}/{name}"
    server.start()
    data, ada = f"{server.dir}/nodes/main/data", ogv.connect(server.url, timeout=4)
    ada.land(ogv.create("first", "text\n"), message="Start")
    CONTROL or fault(data, server.log())
    try:
        ada.land(ogv.create("second", "text\n"), message="Add")
        CONTROL or wrong.setdefault(name, "acknowledged")
    except ogv.Error as error:
        error.retryable or wrong.setdefault(name, error)
        alarms = lambda: str(server.admin("status")[1]["nodes"][0]["alarms"])
        until(lambda: "restart the node" in alarms(), 15) or wrong.setdefault(name, alarms())
        if name != "log written over":
            cli("bundle", "export", f"{name}.bundle", "--url", server.url)
            cli("replay", f"{name}.bundle")["operations"] > 1 or wrong.setdefault(name, "an empty backup")
        if name == "renamed":
            os.rename(f"{data}.old", data)
            until(lambda: alarms() == "[]", 30) or wrong.setdefault(name, alarms())
            ogv.connect(server.url).land(ogv.create("third", "text\n"), message="Add")
    server.kill()
verdict(not wrong, wrong)
