# Proving cycles that span a history

## Problem

One lost key among 300,000 transactions took 57 s instead of 2 s, a cycle of 1,000 transactions 51 s, and two transactions of 4,000
keys 18 s. Minimization listed every pair in real-time order, and then searched from most vertices.

## Changes

Wall times are from single runs on a shared 32-core machine at a load of 40 to 70. The lost key is in 3 million transactions on ten
live keys, under strict-serializable. A clean history of that size took 3 to 7 s.

| Change | Result |
|---|---|
| Store each order as a sorted list, and take the first cycle in a growing suffix of the walk | A cycle of 10,000: 3.1 s. The lost key: still over 25 s |
| Load all witnesses in one parallel phase, and prove one long cycle for each order scope | The lost key: 6.1 s, against 3.0 s clean. Each ww witness had decoded a block |
| Start the example search once for each node, and count edges in its budget | 40,000 keys: from over 12 s to 3.8 s. Each parallel edge had reported the same node |
| Shorten segments of 1,024 transactions before keeping any | Not measured alone. The lost key, whose walk had 60,129 transactions and its proof 5,808, stays within `--memory 512m` |

The first guess for wide transactions was the report's formatting. Thread dumps showed the example search.

Both verifiers had a step for each pair of transactions, and in Python for each pair and read. Each now has its own version of the
sorted lists. Comparing them on malformed files showed that Jackson ignores whitespace around an enum constant.
