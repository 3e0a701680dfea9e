W = {"TOKIO_WORKER_THREADS": "8"}; N = W | {"LAB_NODOOR": "1"}; R = 18000
A = {"_RJEM_MALLOC_CONF": "narenas:16,tcache_ncached_max:1-1024:400|1025-65536:64"}
ALL = A | {"LAB_BATCH": "1", "LAB_TEXT": "1", "LAB_CREW": "12"}
def go(n, e, r=R, **k): one(n, r, e, secs=10, **k)
go("w8", W)
go("nodoor", N, perf=True)
go("batch", W | {"LAB_BATCH": "1"})
go("text", W | {"LAB_TEXT": "1"})
go("alloc", W | A)
go("nothp", W | {"_RJEM_MALLOC_CONF": "thp:never"})
go("w6", {"TOKIO_WORKER_THREADS": "6"})
go("crew11", W | {"LAB_CREW": "11"})
go("all", W | ALL, more=1)
go("all-nodoor", N | ALL, more=1)
go("w8", W, perf=True)
report((off, "w8", 1), (tree, "w8", "n", .6), (tree, "w8", "g", 1), (off, "nodoor", .6), (cpu, "nodoor", .6))
