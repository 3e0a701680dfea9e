"""doors.py OGV: fleet's burst, and then, side by side on cores of their own, slow disks and slow nodes."""
import json, os, signal, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import collapse, harness
OGV = Path(sys.argv[1]).resolve()
SHIM = r'''#define _GNU_SOURCE
#include <stdlib.h>
#include <unistd.h>
#include <sys/syscall.h>
static void nap(void){char*f=getenv("SLOW_FLAG");if(f&&!access(f,F_OK))usleep(100000);}
int fsync(int d){nap();return syscall(SYS_fsync,d);}
int fdatasync(int d){nap();return syscall(SYS_fdatasync,d);}
'''
def stat(): return list(map(int, open("/proc/stat").readline().split()[1:9]))
def stolen(a): d = [y - x for x, y in zip(a, stat())]; return f"stolen {d[7] / sum(d):.1%}"
def cpu(n): f = open(f"/proc/{n['pid']}/stat").read().rpartition(")")[2].split(); return (int(f[11]) + int(f[12])) / 100
def scene(kind, rate, first, load_cores, files=30000, secs=32):
    with tempfile.TemporaryDirectory() as d:
        cl, wrap, flag = harness.Cluster(OGV, Path(d)), Path(d) / "wrap", Path(d) / "flag"
        subprocess.run(f"cc -shared -fPIC -o {d}/s.so -xc -", shell=True, input=SHIM, text=True, check=True)
        wrap.write_text(f'#!/bin/bash\ncase "$*" in *east-*) r=0;; *west-*) r=1;; *) r=2;; esac\nc=$(({first}+r*2))\nSLOW_FLAG={flag} LD_PRELOAD={d}/s.so exec taskset -c $c,$((c+1)) {OGV} "$@"\n'); wrap.chmod(0o755)
        cl.env["OGV_NODE_PROGRAM"] = str(wrap)
        cl.up("--nodes", "3", "--round-trips", "60,100,150")
        try:
            cmd = ["taskset", "-c", load_cores, str(OGV), "bench", "--json", "--no-digests", f"--files={files}", f"--rate={rate}"]
            subprocess.run(cmd + ["--setup-only"], env=cl.env, capture_output=True, timeout=60)
            z = int(time.time() + 5)
            g = subprocess.Popen(cmd + [f"--seconds={secs}", f"--start-at={z}", f"--report={d}/r"], env=cl.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            until = lambda t: time.sleep(max(0, z + t - time.time()))
            until(4); a = [cpu(n) for n in cl.nodes]; until(8); b = [cpu(n) for n in cl.nodes]
            if kind == "disks": flag.touch()
            while kind == "nodes" and time.time() < z + secs:
                for sig, t in ((signal.SIGSTOP, .035), (signal.SIGCONT, .015)):
                    for n in cl.nodes[1:]: os.kill(n["pid"], sig)
                    time.sleep(t)
            until(secs); c = [cpu(n) for n in cl.nodes]
            ms = [n.get("metrics") or {} for n in json.loads(subprocess.run([OGV, "cluster", "status", cl.directory, "--json"], env=cl.env, capture_output=True, text=True).stdout)["nodes"]]
            until(secs + 1.5); g.kill(); g.wait(); flag.unlink(missing_ok=True)
            r = json.loads(subprocess.run([OGV, "bench", "--json", "--merge", f"{d}/r", "--window", f"8..{secs}"], capture_output=True, text=True).stdout)
            tl, w = [x["landed_per_s"] for x in r["timeline"][:secs]], r["windows"][0]
            busy = lambda x, y, t: "/".join(f"{(q - p) / t * 50:.0f}" for p, q in zip(x, y))
            return (f"#{kind} {rate}: before {sum(tl[2:8]) / 6 / rate:.0%} then {sum(tl[8:]) / (secs - 8) / rate:.0%} p50 {w.get('p50_ms', 0):.0f} p99 {w.get('p99_ms', 0):.0f} held {r['counts'].get('held', 0) / max(1, r['counts'].get('landed', 1)):.1%} wrong {r['wrong']} failed {r['failed']} busy {busy(a, b, 4)} > {busy(b, c, secs - 8)} win "
                + ",".join(f"{m.get('admission_window', 0):.0f}p{m.get('pressure', 0):.1f}" for m in ms) + " h/s " + " ".join(f"{x / 100:.0f}" for x in tl[4::2]))
        finally: cl.down()
def safely(a):
    try: return scene(*a)
    except Exception as x: return f"{a} failed {x!r}"[-250:]
if len(sys.argv) > 2: print(safely(eval(sys.argv[2]))); sys.exit()
s = stat()
try:
    with harness.local_cluster(OGV, round_trips="60,100,150") as cl:
        loads = collapse.Loads(cl, "fleet", 50000); loads.run(500, "--seconds=2")
        collapse.burst(loads, collapse.Capacity(7500, 0))
except BaseException as x: print("burst failed", repr(x)[-200:])
print(stolen(s)); s = stat()
with ThreadPoolExecutor() as p:
    print(*p.map(safely, [("disks", 4500, 0, "6-11"), ("disks", 6000, 12, "18-23"), ("nodes", 2000, 24, "30-31")]), sep="\n")
print(stolen(s))
