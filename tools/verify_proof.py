#!/usr/bin/env python3
"""Usage: verify_proof.py PROOF.json...

Verifies proofs by the rules of docs/proof-format.md, independently of Isoproof's code. Requires Python 3.10.
Exits with 0 if every proof holds, and with 1 otherwise."""
import hashlib
import json
import sys
from itertools import combinations, permutations, product
from pathlib import Path
from types import SimpleNamespace

# The cycle classes, most severe first, each with the edge kinds that it excludes.
CYCLE_CLASSES = {"G0": {"wr", "rw", "snapshot-ww"}, "G1c": {"rw", "snapshot-ww"},
                 "G-single-item": set(), "G-nonadjacent-item": set(), "G2-item": set()}
# The direct anomalies whose type differs from the kind of their claim.
DIRECT_TYPES = {"aborted-read": "G1a", "intermediate-read": "G1b", "reordered-appends": "incompatible-order"}


def require(condition, message):
    if not condition:
        raise ValueError(message)


def has_duplicates(values):
    return len(set(values)) < len(values)


def are_compatible(first, second):
    return first[:len(second)] == second[:len(first)]


def occurs_before(first, second, values):
    return second in values and first in values[:values.index(second)]


def get_appends(operations, key):
    return [operation.element for operation in operations if operation.kind == "append" and operation.key == key]


def get_reads(operations):
    return [operation for operation in operations if operation.kind == "read" and operation.elements is not None]


def has_process_order(source, target):
    return source.process == target.process and source.rank < target.rank and source.outcome == "ok"


def has_real_time_order(source, target, evidence):
    stream, stamp = source.timing.stream, source.timing.endStamp
    if evidence.kind == "skew-bound" and evidence.bound >= 0:
        stamp += evidence.bound
    elif evidence.kind == "message-chain" and evidence.samples:
        for request, reply in zip(evidence.samples[0::2], evidence.samples[1::2], strict=True):
            if not (request.stream == stream and stamp < request.sendStamp and request.reading < reply.reading
                    and (request.recorder, request.incarnation) == (reply.recorder, reply.incarnation)):
                return False
            stream, stamp = reply.stream, reply.receiveStamp
    elif evidence.kind != "line-order":
        return False
    return source.outcome == "ok" and stream == target.timing.stream and stamp < target.timing.startStamp


class Verifier:
    """Verifies the claim of one proof, and records which transactions and witnesses the claim uses."""

    def __init__(self, proof):
        self.proof, self.used = proof, set()
        self.tables = {"transaction": {entry.rank: entry for entry in proof.transactions},
                       "commit witness": {entry.transaction: entry for entry in proof.commitWitnesses},
                       "clock witness": {(entry.source, entry.to): entry for entry in proof.clockWitnesses}}

    def get_entry(self, table, key):
        require(key in self.tables[table], f"{table} {key} is missing")
        self.used.add((table, key))
        return self.tables[table][key]

    def get_read(self, transaction, operation, key=None):
        reader = self.get_entry("transaction", transaction)
        reads = get_reads(reader.operations[operation:operation + 1])
        require(reader.outcome == "ok" and operation >= 0 and reads and key in (None, reads[0].key),
                f"operation {operation} of transaction {transaction} is not a committed read of the expected key")
        return reads[0]

    def get_commit_observer(self, rank):
        """Requires that `rank` is committed, and returns the rank of the ok transaction that shows it."""
        writer = self.get_entry("transaction", rank)
        if writer.outcome == "ok":
            return rank
        witness = self.get_entry("commit witness", rank)
        read = self.get_read(**vars(witness.read))
        require(writer.outcome == "indeterminate" and witness.element in read.elements
                and witness.element in get_appends(writer.operations, read.key), f"transaction {rank} is not committed")
        return witness.read.transaction

    def has_ended_before(self, source, target):
        evidence = self.get_entry("clock witness", (source, target)).evidence
        return has_real_time_order(*(self.get_entry("transaction", rank) for rank in (source, target)), evidence)

    def is_valid_edge(self, edge):
        source, target = self.get_entry("transaction", edge.source), self.get_entry("transaction", edge.to)
        if edge.kind == "process":
            return has_process_order(source, target)
        if edge.kind == "realtime":
            return self.has_ended_before(edge.source, edge.to)
        source_appends, target_appends = (get_appends(end.operations, edge.key) for end in (source, target))
        if edge.kind == "ww":
            elements = self.get_read(**vars(edge.witness), key=edge.key).elements
            return (edge.fromElement in source_appends and edge.toElement in target_appends
                    and edge.fromElement in elements and not occurs_before(edge.toElement, edge.fromElement, elements))
        elements = self.get_read(edge.to if edge.kind == "wr" else edge.source, edge.operation, edge.key).elements
        if edge.kind == "wr":
            return edge.element in source_appends and edge.element in elements
        if edge.kind == "rw":
            return edge.element in target_appends and edge.element not in elements
        return (edge.kind == "snapshot-ww" and edge.fromElement in source_appends
                and edge.toElement in target_appends and edge.toElement not in elements)

    def derive_edge_kinds(self, source, target, reads):
        for read in reads:
            source_appends, target_appends = (get_appends(end.operations, read.key) for end in (source, target))
            if any(first in read.elements and not occurs_before(second, first, read.elements)
                   for first, second in product(source_appends, target_appends)):
                yield "ww"
            if target.outcome == "ok" and read in target.operations and set(source_appends) & set(read.elements):
                yield "wr"
            if source.outcome == "ok" and read in source.operations and set(target_appends) - set(read.elements):
                yield from ("rw", "snapshot-ww") if source_appends else ("rw",)
        if self.proof.type not in CYCLE_CLASSES and has_process_order(source, target):
            yield "process"
        if any(has_real_time_order(source, target, witness.evidence) for witness in self.proof.clockWitnesses):
            yield "realtime"

    def verify_minimality(self, edges, cycle_class):
        members = [self.get_entry("transaction", edge.source) for edge in edges]
        reads = [read for member in members if member.outcome == "ok" for read in get_reads(member.operations)]
        reads += [self.get_read(**vars(edge.witness)) for edge in edges if edge.kind == "ww"]
        reads += [self.get_read(**vars(read)) for read in getattr(self.proof.claim, "conflictingReads", [])]
        discarded_keys = {read.key for read in reads if has_duplicates(read.elements)}
        discarded_keys |= {first.key for first, second in combinations(reads, 2)
                           if first.key == second.key and not are_compatible(first.elements, second.elements)}
        reads = [read for read in reads if read.key not in discarded_keys]
        successors = {member.rank: [] for member in members}
        for source, target in permutations(members, 2):
            for kind in set(self.derive_edge_kinds(source, target, reads)) - CYCLE_CLASSES[cycle_class]:
                successors[source.rank].append((target.rank, kind == "rw" and cycle_class != "G2-item"))
        # A state is (rank, whether the next edge must not be rw). Every G-nonadjacent cycle has a rotation whose
        # first edge is not rw, so searching only those also keeps the last edge from being adjacent to an rw edge.
        for start in successors:
            states = {(start, cycle_class == "G-nonadjacent-item")}
            for length in range(1, len(edges)):
                states = {(target, is_rw or (excludes_rw and cycle_class == "G-single-item"))
                          for rank, excludes_rw in states for target, is_rw in successors[rank]
                          if not (is_rw and excludes_rw)}
                require(all(rank != start for rank, _ in states), f"not minimal: a cycle of {length} edges exists")

    def verify_cycle(self, edges):
        """Returns the type of the cycle."""
        adjacent = list(zip(edges, edges[1:] + edges[:1]))
        require(len(edges) >= 2 and all(edge.to == successor.source for edge, successor in adjacent)
                and not has_duplicates([edge.source for edge in edges]), "edges do not form a simple cycle")
        for edge in edges:
            self.get_commit_observer(edge.source)
            require(self.is_valid_edge(edge), f"{edge.kind} edge from {edge.source} to {edge.to} does not hold")
        kinds = [edge.kind for edge in edges]
        cycle_class = next(name for name, excluded in CYCLE_CLASSES.items() if excluded.isdisjoint(kinds))
        if kinds.count("rw") > 1:
            has_adjacent_rw = any(edge.kind == successor.kind == "rw" for edge, successor in adjacent)
            cycle_class = "G2-item" if has_adjacent_rw else "G-nonadjacent-item"
        self.verify_minimality(edges, cycle_class)
        return cycle_class + ("-realtime" if "realtime" in kinds else "-process" if "process" in kinds else "")

    def is_valid_direct_claim(self, claim):
        read, index = self.get_read(**vars(claim.read)), claim.read.operation
        key, elements, reader = read.key, read.elements, self.get_entry("transaction", claim.read.transaction)
        if claim.kind in ("aborted-read", "intermediate-read", "dirty-update", "reordered-appends", "lost-write"):
            writer = self.get_entry("transaction", claim.writer)
            appends = get_appends(writer.operations, key)
            require(claim.element in appends, f"writer {claim.writer} does not append {claim.element} to key {key}")
        match claim.kind:
            case "aborted-read":
                return writer.outcome == "fail" and claim.element in elements
            case "intermediate-read":
                return (writer is not reader and occurs_before(claim.element, claim.laterElement, appends)
                        and claim.element in elements and claim.laterElement not in elements)
            case "dirty-update":
                failed = self.get_entry("transaction", claim.failedWriter)
                return (failed.outcome == "fail" and claim.failedElement in get_appends(failed.operations, key)
                        and writer.outcome != "fail" and occurs_before(claim.failedElement, claim.element, elements))
            case "internal":
                expected, has_read = [], False
                for operation in reader.operations[:index]:
                    expected += get_appends([operation], key)
                    if get_reads([operation]) and operation.key == key:
                        expected, has_read = list(operation.elements), True
                return elements != expected if has_read else elements[::-1][:len(expected)] != expected[::-1]
            case "future-read":
                return claim.element in elements and claim.element in get_appends(reader.operations[index:], key)
            case "duplicate-elements":
                return elements.count(claim.element) > 1
            case "incompatible-order":
                return not are_compatible(elements, self.get_read(**vars(claim.otherRead), key=key).elements)
            case "reordered-appends":
                return (occurs_before(claim.earlierElement, claim.element, appends) and claim.element in elements
                        and not occurs_before(claim.earlierElement, claim.element, elements))
            case "garbage-read":
                return claim.element in elements and not any(
                    claim.element in get_appends(other.operations, key) for other in self.proof.transactions)
            case "lost-update":
                other = self.get_entry("transaction", claim.otherRead.transaction)
                return other is not reader and read == self.get_read(**vars(claim.otherRead)) and all(
                    get_appends(operations[start:], key) and not get_appends(operations[:start], key) for
                    operations, start in ((reader.operations, index), (other.operations, claim.otherRead.operation)))
            case "lost-write":
                return (claim.element not in elements and reader.sweep is True
                        and self.has_ended_before(self.get_commit_observer(claim.writer), reader.rank))
        return False

    def verify_claim(self):
        proof, claim = self.proof, self.proof.claim
        operations = [operation for transaction in proof.transactions for operation in transaction.operations]
        require(all(operation.kind in ("append", "read") for operation in operations), "unknown operation kind")
        appends = [(operation.key, operation.element) for operation in operations if operation.kind == "append"]
        require(not has_duplicates(appends), "an element is appended to the same key twice")
        require(claim.kind == "cycle" or self.is_valid_direct_claim(claim), f"{claim.kind} claim does not hold")
        expected = self.verify_cycle(claim.edges) if claim.kind == "cycle" else DIRECT_TYPES.get(claim.kind, claim.kind)
        require(proof.type == expected, f"type is {proof.type}, expected {expected}")
        require(len(self.used) == len(proof.transactions + proof.commitWitnesses + proof.clockWitnesses),
                "a transaction or a witness is unused or repeated")


def build_object(fields):
    """Maps a JSON object to attributes. `from` is a Python keyword, so that field becomes `source`."""
    names = ["source" if name == "from" else name for name, _ in fields]
    require(not has_duplicates(names), f"an object repeats a field: {names}")
    return SimpleNamespace(**{name: value for name, (_, value) in zip(names, fields)})


def verify_file(path):
    try:
        text = Path(path).read_text(encoding="utf-8-sig")
        proof, document = json.loads(text, object_pairs_hook=build_object), json.loads(text)
        require((proof.format, proof.version) == ("isoproof-proof", 1), "unsupported format or version")
        del document["digest"]
        canonical = json.dumps(document, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
        require(hashlib.sha256(canonical.encode()).hexdigest() == proof.digest, "digest does not match")
        Verifier(proof).verify_claim()
    except (OSError, ValueError, AttributeError, LookupError, TypeError, RecursionError) as error:
        print(f"{path}: rejected: {error}")
        return False
    condition = " if no other transaction appends the element" if proof.type == "garbage-read" else ""
    print(f"{path}: {proof.type} holds{condition}")
    return True


if __name__ == "__main__":
    sys.exit(int(not all([verify_file(path) for path in sys.argv[1:]])) if sys.argv[1:] else __doc__)
