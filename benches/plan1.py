for n in (1, 16, 32):
    t = time.time(); sh(f"for i in $(seq {n}); do python3 -c 'for i in range(30000000): pass' & done; wait"); say("spin", n, round(time.time() - t, 2))
say(sh("cat /sys/kernel/mm/transparent_hugepage/enabled /sys/devices/system/cpu/cpuidle/current_{driver,governor} /sys/devices/system/cpu/cpuidle/current_driver; grep ' / ' /proc/mounts"))
one("base", 19000, perf=True, more=2)
one("w11", 19000, {"TOKIO_WORKER_THREADS": "11"}, more=1)
one("arenas", 19000, {"_RJEM_MALLOC_CONF": "narenas:64"})
one("pin", 19000, {"TOKIO_WORKER_THREADS": "8"}, pin=["0-8", "9-15", "16-22", "23-31"])
one("calm", 13000, perf=True, more=1)
report((off, "base", 1.3), (cpu, "base", 1.3), (off, "calm", .7), (cpu, "calm", .6))
