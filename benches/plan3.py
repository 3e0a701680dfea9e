def W(n): return {"TOKIO_WORKER_THREADS": str(n)}
B, K = {"LAB_BATCH": "1"}, {"LAB_CREW": "12"}
def go(n, e, r=18000, **k): one(n, r, e, secs=10, **k)
go("w11", W(11))
go("w8", W(8), perf=True)
go("w6", W(6))
go("w6bk", W(6) | B | K, perf=True, more=1)
go("w6k", W(6) | K)
go("w8bk", W(8) | B | K)
go("w5k", W(5) | K)
go("w6b", W(6) | B)
report((off, "w8", .8), (off, "w6bk", .8))
