"""Nodes whose data is on volumes, which a script mounts and unmounts."""

from storelab import *


class Mounted(Cluster):
    """With `fresh`, each start has the folder as `cluster plan` wrote it, as when a container's image holds that."""

    def __init__(self, fresh):
        self.fresh = fresh
        super().__init__(start=False)
        self.start(*self.names)
        self.wait_ready() or unset("the cluster did not start")
        ogv.connect(self.url()).land(ogv.create("first", "text\n"), message="Start")

    def mount(self, node):
        subprocess.run(["mount", "--bind", ROOT / f"volume-{node}", self.data(node)], check=True)

    def start(self, *nodes):
        for node in nodes:
            if node not in self.process:
                small_file_system(ROOT / f"volume-{node}", "256m"), os.mkdir(self.data(node), 0o700)
                self.mount(node)
                atexit.register(subprocess.run, ["umount", "-lq", self.data(node)])
            if self.fresh:
                Path(self.data(node)).with_name("volume.toml").unlink(missing_ok=True)
        super().start(*nodes)

    def start_unmounted(self, node):
        """Whether it gets ready there."""
        self.kill(node)
        subprocess.run(["umount", self.data(node)], check=True)
        self.start(node)
        until(lambda: self.process[node].poll() or self.health(node) == "ready", 40) or unset("no start")
        return self.process[node].poll() is None and (self.wait_ready() or unset("they are not all ready"))

    def judge(self, late):
        """Lands files one by one, mounts the `late` volumes, and restarts all. Each that was acknowledged must be there."""
        saved = []
        for name in map(str, range(16)):
            put(f"files-{name}/{name}", "text\n")
            if execute("import", f"files-{name}", "--url", self.url(), "--timeout", "5").returncode:
                break
            saved.append(name)
        self.kill(*self.names)
        for each in late:
            self.mount(each)
        self.start(*self.names)
        until(lambda: self.wait_ready(seconds=1) or self.alarms(), 40) or unset("no start on the volumes")
        has = lambda path: execute("cat", path, "--url", self.url(), "--timeout", "2").returncode == 0
        verdict(until(lambda: all(map(has, ["first", *saved])), 15), "acknowledged:", saved, self.alarms())


def judge_seats_that_start_in_turn(fresh):
    c, late = Mounted(fresh), ("east-1", "west-1")
    started = [c.start_unmounted(node) for node in late]
    all(started) and time.sleep(2)
    c.kill("north-1")
    c.judge(late)


def judge_leaves_that_are_seated(fresh):
    c, late = Mounted(fresh), ("east-2", "west-2", "north-2")
    c.add(*late)
    c.wait_ready() or unset("the leaves did not start")
    started = [c.start_unmounted(node) for node in late]
    if all(started):
        let_seats_meet()
        cli("cluster", "rebalance", c.dir)
        c.wait_ready() or unset("they were not seated")
    c.judge(late)
