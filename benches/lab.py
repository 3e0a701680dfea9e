"""lab.py PLAN: lab only. The first call runs the plan; each call prints the next page."""
import sys, os, time, threading, subprocess, json, glob, re, collections as C
from pathlib import Path
from concurrent.futures import ProcessPoolExecutor
HERE = Path(__file__).resolve().parents[1]
sys.path.insert(0, str(HERE / "benches"))
import harness
OUT, AT = Path("/tmp/lab.out"), Path("/tmp/lab.at")
os.environ["PATH"] = f"{HERE}/target/d/debug:" + os.environ["PATH"]
def say(*a):
    with OUT.open("a") as f: print(*a, file=f)
def stat():
    L = open("/proc/stat").read().splitlines()
    return list(map(int, L[0].split()[1:9])) + [int(l.split()[1]) for l in L if l.startswith("ctxt")]
def threads(pids):
    out = {}
    for who, pid in pids.items():
        for p in glob.glob(f"/proc/{pid}/task/*/schedstat"):
            try: out[who, p] = list(map(int, open(p).read().split()))
            except OSError: pass
    return out
def sh(c): return subprocess.run(c, shell=True, capture_output=True, text=True).stdout
def one(name, rate, env={}, perf=False, pin=None, ogv="target/timing/ogv-small", secs=12, files=200000, more=False, shape="peak"):
    old = dict(os.environ); os.environ.update(env)
    try:
        with harness.local_cluster(HERE / ogv, round_trips="60,100,150") as cl:
            cmd = [str(cl.ogv), "bench", "--json", "--no-digests", f"--files={files}", f"--shape={shape}"]
            e = {k: v for k, v in cl.env.items() if k != "TOKIO_WORKER_THREADS"}
            subprocess.run(cmd + [f"--rate={rate}", "--setup-only"], env=e, capture_output=True, timeout=90)
            zero = int(time.time() + 5 + files / 200000); rep = cl.root / "r.jsonl"
            pre = ["taskset", "-c", pin[3]] if pin else []
            if pin:
                for n, c in zip(cl.nodes, pin): sh(f"taskset -apc {c} {n['pid']}")
            g = subprocess.Popen(pre + cmd + [f"--rate={rate}", f"--seconds={secs}", f"--start-at={zero}", f"--report={rep}"], env=e, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            pids = {f"n{i}": n["pid"] for i, n in enumerate(cl.nodes)} | {"g": g.pid}
            time.sleep(zero + secs - 8 - time.time())
            s0, t0, w0 = stat(), threads(pids), time.time(); time.sleep(4)
            s1, t1, w = stat(), threads(pids), time.time() - w0
            if perf:
                json.dump({str(v): k for k, v in pids.items()}, open(f"/tmp/{name}.pids", "w"))
                sh(f"perf record -q -N -B -a -g -e cpu-clock -F 499 -m 2048 -o /tmp/{name}.cpu -- sleep 1.5")
                sh(f"perf record -q -N -B -a -g -e sched:sched_switch -m 8192 -o /tmp/{name}.off -- sleep 0.4")
            try: ms = [n["metrics"] for n in cl.json("cluster", "status", cl.directory)["nodes"]]
            except Exception: ms = []
            try: o, err = g.communicate(timeout=max(1, zero + secs + 5 - time.time())); r = json.loads(o)
            except Exception as x:
                g.kill(); r = json.loads(sh(f"{cl.ogv} bench --merge {rep}") or "{}")
            rows = [json.loads(l) for l in rep.read_text().split("\n")[:-1]]
            per = [x["slice"]["counts"].get("landed", 0) for x in rows if "slice" in x]
            mid = max(1, sum(per[secs - 8:secs - 4]) / 4)
            RATE[name] = mid
            d = [b - a for a, b in zip(s0, s1)]; T = sum(d[:8]); by = C.defaultdict(list)
            for k, v in t1.items(): by[k[0]].append([(b - a) / w for a, b in zip(t0.get(k, [0] * 3), v)])
            cores = {k: sum(x[0] for x in v) / 1e9 for k, v in by.items()}; n = r.get("counts", {})
            say(f"#{name} {rate}: {r.get('landed_per_s',0):.0f} p50 {r.get('p50_ms',0):.0f} p99 {r.get('p99_ms',0):.0f} held {n.get('held',0)/max(1,n.get('landed',1)):.1%} wrong {n.get('wrong',0)} us {(sum(cores.values())-cores['g'])/mid*1e6:.0f}+{cores['g']/mid*1e6:.0f} idle {d[3]/T:.0%} io {d[4]/T:.0%} sys {(d[2]+d[5]+d[6])/T:.0%} steal {d[7]/T:.0%} cs {d[8]/w/1e3:.0f}k")
            say(" k/s", *(round(x / 1000) for x in per[:secs + 2]), "win", *(int(m.get("admission_window", 0)) for m in ms))
            if more:
                say(" ", " ".join(f"{k} {v.get('p50_ms',0):.0f}/{v.get('p99_ms',0):.0f}" for k, v in r.get("times", {}).items()))
                if more > 1 and ms: say(" ", " ".join(f"{k}={v:.3g}" for k, v in ms[0].items() if v)[:1500])
    except Exception as x: say(name, "failed", repr(x)[-300:])
    finally: os.environ.clear(); os.environ.update(old)
COLS = "win peak adm cnt exc allow quick delay thr cores press conn view turn park line".split()
def burst(name, cap, env={}, shape="peak", perf=False, secs=14, after=0, times=3, files=50000, cols="win exc delay press", ogv="target/timing/ogv-small", fine=False):
    old = dict(os.environ); os.environ.update(env | {"LAB_TRACE": f"/tmp/tr-{name}"})
    try:
        with harness.local_cluster(HERE / ogv, round_trips="60,100,150") as cl:
            cmd = [str(cl.ogv), "bench", "--json", "--no-digests", f"--files={files}", f"--shape={shape}"]
            B = 4; pace, more = cap // 2, int(cap * (times - .5))
            subprocess.run(cmd + [f"--rate={max(more, pace)}", "--setup-only"], env=cl.env, capture_output=True, timeout=90)
            zero = int(time.time() + 5); reps = [cl.root / "a.jsonl", cl.root / "b.jsonl"]
            gs = [subprocess.Popen(cmd + [f"--rate={r}", f"--seconds={n}", f"--start-at={z}", f"--seed={i+1}", f"--report={reps[i]}"], env=cl.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for i, (r, z, n) in enumerate([(pace, zero, B + secs + after), (more, zero + B, secs)])]
            pids = {f"n{i}": n["pid"] for i, n in enumerate(cl.nodes)} | {f"g{i}": g.pid for i, g in enumerate(gs)}
            h = secs // 2
            time.sleep(zero + B + secs - h - time.time())
            s0, t0, w0 = stat(), threads(pids), time.time(); time.sleep(h - (2.5 if perf else .2))
            s1, t1, w = stat(), threads(pids), time.time() - w0
            if perf:
                json.dump({str(v): k for k, v in pids.items()}, open(f"/tmp/{name}.pids", "w"))
                sh(f"perf record -q -N -B -a -g -e cpu-clock -F 499 -m 2048 -o /tmp/{name}.cpu -- sleep 1.5")
                sh(f"perf record -q -N -B -a -g -e sched:sched_switch -m 8192 -o /tmp/{name}.off -- sleep 0.4")
            time.sleep(max(0, zero + B + secs + after + 2 - time.time()))
            for g in gs: g.kill(); g.wait()
            def per(i, *names):
                rows = [json.loads(l) for l in reps[i].read_text().split("\n")[:-1]]
                return ([0] * (B * i) + [sum(x["slice"]["counts"].get(n, 0) for n in names) for x in rows if "slice" in x] + [0] * 99)[:B + secs + after]
            both = lambda *n: [a + b for a, b in zip(per(0, *n), per(1, *n))]
            L, H = both("landed", "landed_late"), both("held"); late = slice(B + secs - h, B + secs); mid = max(1, sum(L[late]) / h)
            d = [b - a for a, b in zip(s0, s1)]; T = sum(d[:8]); by = C.defaultdict(list)
            for k, v in t1.items(): by[k[0]].append([(b - a) / w for a, b in zip(t0.get(k, [0] * 3), v)])
            cores = {k: sum(x[0] for x in v) / 1e9 for k, v in by.items()}; g = cores["g0"] + cores["g1"]
            say(f"#{name} {mid:.0f}={mid/cap:.0%} held {sum(H[late])/mid/h:.1%} hot {sum(both('hot_landed')[late])/mid/h:.1%} dec {sum(both('decisions')[late])/mid/h:.1%} wrong {sum(both('wrong'))} us {(sum(cores.values())-g)/mid*1e6:.0f}+{g/mid*1e6:.0f} idle {d[3]/T:.0%} io {d[4]/T:.0%} sys {(d[2]+d[5]+d[6])/T:.0%} steal {d[7]/T:.0%}", *(f"{k} {cores[k]:.1f}/w{sum(x[1] for x in v)/1e9:.1f}/{len(v)}" for k, v in by.items()))
            say(" k/s", *(round(x / 1000) for x in L[B:]), "own%", *(round(x / pace * 100) for x in per(0, "landed")[B + secs:]))
            RATE[name] = mid
            for i, n in enumerate(cl.nodes):
                if not os.path.exists(f"/tmp/tr-{name}.{n['pid']}"): continue
                rows = [list(map(float, l.split())) for l in open(f"/tmp/tr-{name}.{n['pid']}")]
                def series(c, step, a, b):
                    v = [[r[COLS.index(c) + 1] for r in rows if t * step <= r[0] - zero - B < (t + 1) * step] for t in range(int(a / step), int(b / step))]
                    return " ".join(f"{sum(x)/len(x):.0f}" if x else "-" for x in v)
                say(f" n{i} late:", *(f"{c} {series(c, h, h, 2 * h)}" for c in "win peak adm cnt exc allow delay thr press park line".split()))
                if i == 0: say("  ", *(f"{c}: {series(c, 1, 0, secs)};" for c in cols.split()))
                if i == 0 and fine: say("  fine", *(f"{c}: " + " ".join(f"{r[COLS.index(c) + 1]:.0f}" for r in rows if secs - 4 <= r[0] - zero - B < secs) + ";" for c in "win exc cnt".split()))
    except Exception as x: say(name, "failed", repr(x)[-300:])
    finally: os.environ.clear(); os.environ.update(old)
def cut(name, placement, rate, nodes=9, secs=30, after=30, env={}, perf=False, ogv="target/timing/ogv-small"):
    old = dict(os.environ); os.environ.update(env)
    try:
        with harness.local_cluster(HERE / ogv, nodes, "60,100,150", placement) as cl:
            cmd = [str(cl.ogv), "bench", "--json", "--no-digests", "--files=100000", f"--rate={rate}"]
            subprocess.run(cmd + ["--setup-only"], env=cl.env, capture_output=True, timeout=90)
            z = int(time.time() + 4); rep = cl.root / "r.jsonl"
            g = subprocess.Popen(cmd + [f"--seconds={4+secs+after}", f"--start-at={z}", f"--report={rep}"], env=cl.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(z + 4 - time.time()); cl.run("cluster", "cut", cl.directory, "west"); time.sleep(secs)
            cl.run("cluster", "heal", cl.directory); t, cpu, log = time.time(), cl.cpu_seconds(), []
            if perf:
                json.dump({str(n["pid"]): "n" for n in cl.nodes} | {str(g.pid): "g"}, open(f"/tmp/{name}.pids", "w"))
                subprocess.Popen(f"sleep 3; perf record -q -N -B -a -g -e cpu-clock -F 99 -m 2048 -o /tmp/{name}.cpu -- sleep 8", shell=True)
            while time.time() < t + after:
                time.sleep(2.5)
                st = json.loads(subprocess.run([cl.ogv, "cluster", "status", cl.directory, "--json"], env=cl.env, capture_output=True, text=True).stdout)
                ms = [n.get("metrics") or {} for n in st["nodes"]]; now = cl.cpu_seconds()
                log.append(f"{time.time()-t:.0f}s c{now-cpu:.0f} b{max(v for m in ms for k, v in [('behind', 0), *m.items()] if 'behind' in k):.0f} " + ",".join(f"{i}:{m['admission_window']:.0f}p{m['pressure']*10:.0f}" for i, m in enumerate(ms) if m.get("admission_window"))); cpu = now
            time.sleep(1); g.kill(); g.wait()
            r = json.loads(sh(f"{cl.ogv} bench --merge {rep}")); tl = r["timeline"]
            say(f"#{name} wrong {r['wrong']} failed {r['failed']}", "; ".join(log))
            for k, d, step in (("landed_per_s", 100, 1), ("p50_ms", 100, 3), ("backlog", 1000, 3)): say(" ", k, *(round((x[k] or 0) / d) for x in tl[::step]))
            say("  open", *(x["open_conflicts"] for x in tl if x["open_conflicts"]))
    except Exception as x: say(name, "failed", repr(x)[-300:])
    finally: os.environ.clear(); os.environ.update(old)
RATE = {}
def diff(a, b, n=30):
    us = C.defaultdict(lambda: [0, 0])
    for i, name in enumerate((a, b)):
        for who, _, _, _, st in events(name, "cpu"):
            if who in "ng" and st:
                for k in {s[0] for s in st if s[2]} | {"ALL", "leaf " + st[0][0]} | ({"KERNEL"} if st[0][1] else set()): us[who, k][i] += 1e6 / 499 / 1.5 / RATE[name]
    return "\n".join(f"@{w} {a}>{b} us: " + "; ".join(f"{v[0]:.0f}>{v[1]:.0f} {k[1]}" for k, v in sorted(((k, v) for k, v in us.items() if k[0] == w), key=lambda x: x[1][0] - x[1][1])[:n]) for w in "ng")
def pinned(name, rate, shape="peak", placement="global", hogs=0, cut=0, secs=25, perf=False, env={}, ogv="target/timing/ogv-small"):
    """Nine nodes on two cores each, and a generator for each region."""
    import tempfile
    exe, hog, gs = (HERE / ogv).resolve(), [], []
    with tempfile.TemporaryDirectory() as d:
        cl = harness.Cluster(HERE / "target/d/debug/ogv", Path(d)); wrap = Path(d) / "wrap"
        wrap.write_text(f'#!/bin/bash\ncase "$*" in *east-*) r=0;; *west-*) r=1;; *) r=2;; esac\n[[ "$*" =~ (east|west|north)-([0-9]) ]]; c=$((r*6+BASH_REMATCH[2]*2-2))\nTOKIO_WORKER_THREADS=2 exec taskset -c $c,$((c+1)) {exe} "$@"\n'); wrap.chmod(0o755)
        cl.env |= env | {"OGV_NODE_PROGRAM": str(wrap), "LAB_TRACE": f"/tmp/tr-{name}"}
        try:
            cl.up("--nodes", "9", "--round-trips", "60,100,150", "--placement", placement)
            cmd = ["taskset", "-c", "18-31", str(exe), "bench", "--json", "--no-digests", "--files=100000", f"--rate={rate}", f"--shape={shape}"]
            subprocess.run(cmd + ["--setup-only"], env=cl.env, capture_output=True, timeout=90)
            z = int(time.time() + 4); R = ["east", "west", "north"]
            gs = [subprocess.Popen(cmd + [f"--region={r}", f"--seconds={4+cut+secs}", f"--start-at={z}", f"--report={d}/{r}"], env=cl.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for r in R]
            time.sleep(z + 4 - time.time())
            hog = [subprocess.Popen(["taskset", "-c", str(8 + i % 2), "sh", "-c", "while :; do :; done"], start_new_session=True) for i in range(hogs)]
            if cut: cl.run("cluster", "cut", cl.directory, "west"); time.sleep(cut); cl.run("cluster", "heal", cl.directory)
            if perf:
                json.dump({str(n["pid"]): "n" for n in cl.nodes} | {str(g.pid): "g" for g in gs}, open(f"/tmp/{name}.pids", "w"))
                subprocess.Popen(f"sleep 3; perf record -q -N -B -a -g -e cpu-clock -F 99 -m 2048 -o /tmp/{name}.cpu -- sleep 8", shell=True)
            time.sleep(z + 4 + cut + secs + 1.2 - time.time())
            for g in gs: g.kill(); g.wait()
            say("#" + name)
            for region in R:
                r = json.loads(sh(f"{exe} bench --merge {d}/{region} --window {4+cut+5}..{4+cut+secs}")); tl = r["timeline"][max(0, cut):]; w = r["windows"][0]
                say(f" {region} wrong {r['wrong']} failed {r['failed']} p50 {w.get('p50_ms',0):.0f} p99 {w.get('p99_ms',0):.0f} held {r['counts'].get('held',0)/max(1,r['counts'].get('landed',1)):.1%}", "h/s", *(round(x["landed_per_s"] / 100) for x in tl[::2]), "backlog", *(round(x["backlog"] / 1000) for x in tl[::4]), "open", *(x["open_conflicts"] for x in tl if x["open_conflicts"]))
            for n in cl.nodes:
                if not os.path.exists(f"/tmp/tr-{name}.{n['pid']}"): continue
                rows = [r for r in (list(map(float, l.split())) for l in open(f"/tmp/tr-{name}.{n['pid']}")) if r[0] > z + 4 + cut]
                if n["name"] == "west-2": say(" west-2", *(f"{c}: " + " ".join(f"{r[COLS.index(c) + 1]:.0f}" for r in rows[::15]) + ";" for c in "win exc thr press line".split()))
                else: say(f" {n['name']}", *(f"{c} {sum(r[COLS.index(c) + 1] for r in rows) / len(rows):.0f}" for c in "win exc thr press park line".split()))
        except Exception as x: say(name, "failed", repr(x)[-300:])
        finally:
            for p in hog + gs: p.kill()
            cl.down()
def short(s):
    s = re.sub(r"::h[0-9a-f]{16}|::\{\{closure\}\}|::\{closure#\d+\}|\.llvm\.\d+| \(inlined\)", "", s)
    s = re.sub(r"^<(&?[\w:]+)(<.*>)?( as .*)?>::", r"\1::", s)
    while re.search(r"<[^<>]*>", s): s = re.sub(r"(::)?<[^<>]*>", "", s)
    return "::".join(s.replace("_rjem_je_", "je_").replace("_rjem_", "je_").split("::")[-2:])[-38:]
def events(name, kind):
    pids = json.load(open(f"/tmp/{name}.pids")); memo = {}
    text = sh(f"perf script -i /tmp/{name}.{kind} --no-inline -F pid,tid,time,ip,sym{',trace' if kind == 'off' else ''} 2>/dev/null")
    for block in text.split("\n\n"):
        L = block.strip("\n").split("\n"); m = re.match(r"\s*(-?\d+)/(-?\d+)\s+([\d.]+):(.*)", L[0])
        if not m: continue
        st = []
        for l in L[1:]:
            if l not in memo:
                a, _, s = l.strip().partition(" "); memo[l] = (short(s), a.startswith("ffff"), bool(re.match(r"<?&?ogv_", s)))
            st.append(memo[l])
        yield pids.get(m[1], "o")[0], m[2], float(m[3]), m[4], st
def top(title, c, n, scale, f=".1f"): return title + ": " + "; ".join(f"{v*scale:{f}} {k}" for k, v in c.most_common(n)) + "\n"
def cpu(name, n=1):
    leaf, incl, own, kern, tot = (C.defaultdict(C.Counter) for _ in range(5)); tot = C.Counter()
    for who, _, _, _, st in events(name, "cpu"):
        if not st: continue
        tot[who] += 1; leaf[who][st[0][0]] += 1
        for s in {s[0] for s in st if s[2]}: incl[who][s] += 1
        own[who][next((s[0] for s in st if s[2]), "-")] += 1
        k = [s[0] for s in st if s[1]]
        if k: kern[who][next((s for s in reversed(k) if not re.match("entry_|do_syscall|x64_sys|asm_|ret_from", s)), "?")] += 1
    o = f"@{name} {dict(tot)}\n"
    for w, m in (("n", n), ("g", n * .45)):
        sc = 100 / max(1, tot[w])
        o += top(w + " leaf", leaf[w], int(24 * m), sc) + top(w + " kern", kern[w], int(9 * m), sc) + top(w + " own", own[w], int(30 * m), sc) + top(w + " incl", incl[w], int(56 * m), sc)
    return o + top("other", leaf["o"], 5, 100 / max(1, tot["o"]))
def off(name, n=1):
    last, tm, ct, times = {}, C.Counter(), C.Counter(), []
    for who, tid, t, tr, st in events(name, "off"):
        times.append(t)
        m = re.search(r"prev_state=(\S+).*next_pid=(\d+)", tr) or re.search(r"\] (\S+) ==> .*:(\d+) \[", tr)
        if not m: continue
        if m[2] in last: k, t0 = last.pop(m[2]); tm[k] += t - t0
        if who == "o": continue
        user = [s[0] for s in st if not s[1] and s[0] not in ("[unknown]", "syscall")]; own = [s[0] for s in st if s[2]]
        kern = [s[0] for s in st if s[1] and not re.search("schedule|perf_trace|traceiter", s[0])]
        k = f"{who} preempt" if m[1][0] == "R" else f"{who} {(kern or ['?'])[0][:14]} {(user or ['?'])[0]}<{'<'.join(own[:2] or user[1:2])}"
        ct[k] += 1; last[tid] = (k, t)
    span = max(times) - min(times) if times else 1
    return f"@{name} span {span:.2f} blocked threads/k per s: " + "; ".join(f"{tm[k]/span:.2f}/{ct[k]/span/1e3:.1f} {k}" for k in dict.fromkeys([k for k, _ in tm.most_common(int(22 * n))] + [k for k, _ in ct.most_common(int(14 * n))])) + "\n"
def tree(name, w, least):
    c, mv, tot = C.Counter(), C.Counter(), 0
    for who, _, _, _, st in events(name, "cpu"):
        if who != w or not st: continue
        tot += 1; path = tuple(dict.fromkeys(s[0] for s in reversed(st) if s[2]))
        for i in range(len(path)): c[path[:i + 1]] += 1
        if re.search("memmove|clear_page|drop_in_pl|edata_heap|spin_unlock|from_iter", st[0][0]): mv[st[0][0][:9] + "<" + "<".join([s[0] for s in st[1:] if not s[1]][:1] + list(path[-1:]))] += 1
    def show(p):
        kids = sorted((k for k in c if k[:-1] == p and c[k] * 100 / tot >= least), key=lambda k: -c[k])
        return " ".join(f"{k[-1].split('::')[-1]}={c[k]*100/tot:.1f}" + (f"({x})" if (x := show(k)) else "") for k in kids)
    c = C.Counter({k: v for k, v in c.items() if v * 100 / tot >= least})
    return f"@{name} {w} " + show(()) + "\n" + top("leaves", mv, 22, 100 / tot)
def report(*jobs):
    with ProcessPoolExecutor(8) as p:
        for f in [p.submit(*j) for j in jobs]:
            try: say(f.result())
            except Exception as x: say("report failed", repr(x))
if __name__ == "__main__":
    if not AT.exists():
        AT.write_text("0"); OUT.write_text("")
        try: exec(sys.argv[1])
        except Exception as x: say("plan failed", repr(x))
    at = int(AT.read_text()); print(OUT.read_text()[at:at + 1980], end=""); AT.write_text(str(at + 1980))
