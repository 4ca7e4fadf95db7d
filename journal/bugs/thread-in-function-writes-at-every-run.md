# A write that a function hands to another thread is applied at every run

- **Found by:** A tester (a model). It is open.
- **How it shows:** A transaction's function records a fee through a thread pool, by the same client, and waits for it. The transaction loses two races and commits once, and there are three fees.
- **Cause:** The clients know that a call comes from [inside a function](nested-transaction-applies-many-times.md) by its goroutine, thread or context variable. Another thread has none of those.
- **Why it stays:** Take a worker that reads a queue, and writes while a function runs. If the function filled the queue, the write is wrong. If another request did, it is right. The client gets the same calls, from the same threads, in the same order, so it must treat both alike. To refuse the write, or to run the function no more, would fail every server that shares a client among its requests.
- **Tried:** Two ways to pass the run on to other threads, as prototypes on the Python client. Each has to patch the standard library for the whole process.

  | The write | Should be | Today | Passed on at a thread's start | Passed on at a pool's `submit` |
  | --- | --- | --- | --- | --- |
  | The function's, by a new pool | refused | applied | refused | refused |
  | The function's, by a pool that has its threads | refused | applied | **applied** | refused |
  | The function's, by the program's own queue | refused | applied | **applied** | **applied** |
  | Another request's, on a worker that the function's read happened to start | applied | applied | **refused** | applied |

  The first refuses a right program, by chance, and misses the usual case. Go could do only that, by profiler labels, and Java by an inheritable thread-local; neither was built. The second covers one kind of pool in one language, and also refuses a function that logs its attempts through a pool on purpose, as the manual allows. Neither was kept.
- **Test:** `TestAWriteThatAFunctionHandsToAGoroutineIsAppliedOnce`, in client, is expected to fail.
