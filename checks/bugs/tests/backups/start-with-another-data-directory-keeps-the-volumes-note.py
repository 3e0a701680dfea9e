"""Each node runs with `--data` on a volume. An admin runs `ogv node FOLDER --new-disk` with no `--data`. Later two seats start in turn
before their volumes, the third fails, and files are imported.
Wrong: the files are gone once the volumes are mounted. Right: the seats refuse, or nothing is lost. CONTROL=1 leaves that command out."""

from volumes import *


class Apart(Mounted):
    """Its data is outside the nodes' folders."""

    def data(self, node):
        return f"{ROOT}/data-{node}"

    def start(self, *nodes):
        for node in nodes:
            self.options = ("--data", self.data(node))
            if node not in self.process:
                small_file_system(ROOT / f"volume-{node}", "256m"), os.mkdir(self.data(node), 0o700), self.mount(node)
                atexit.register(subprocess.run, ["umount", "-lq", self.data(node)])
                call_disks_new(f"{self.dir}/nodes/{node}", data=self.data)
                self.process[node] = None
            Cluster.start(self, node)


c, late = Apart(fresh=False), ("east-1", "west-1")
for node in late if not CONTROL else ():
    execute("node", f"{c.dir}/nodes/{node}", "--new-disk")
started = [c.start_unmounted(node) for node in late]
print("started on their mount points:", started)
all(started) and time.sleep(2)
c.kill("north-1")
c.judge(late)
