#!/usr/bin/env python3
"""Usage: verify_proof.py PROOF.json...

Verifies proofs by the rules of docs/proof-format.md, independently of Isoproof's code. Requires Python 3.10.
Exits with 0 if every proof holds, and with 1 otherwise."""

import hashlib
import json
import sys
from collections import defaultdict
from itertools import combinations, permutations, product
from pathlib import Path
from types import SimpleNamespace

CYCLE_CLASSES = ["G0", "G1c", "G-single-item", "G-nonadjacent-item", "G2-item"]
DIRECT_TYPES = {"aborted-read": "G1a", "intermediate-read": "G1b", "reordered-appends": "incompatible-order"}


def require(condition, message):
    if not condition:
        raise ValueError(message)


def build_dict(pairs, key_name="field"):
    require(len(dict(pairs)) == len(pairs), f"repeated {key_name}")
    return dict(pairs)


def occurs_before(first, second, values):
    return second in values and first in values[: values.index(second)]


def are_incompatible(read, other):
    return read.key == other.key and any(first != second for first, second in zip(read.elements, other.elements))


def index_operations(transaction):
    """Adds `appends`, the elements by key, and `reads`, the reads that a rule may use, by operation index."""
    transaction.appends, transaction.reads, expected, read_keys = defaultdict(list), {}, defaultdict(list), set()
    for index, operation in enumerate(transaction.operations):
        require(operation.kind in ("append", "read"), f"unknown operation kind {operation.kind}")
        appends, suffix = transaction.appends[operation.key], expected[operation.key]
        if operation.kind == "append":
            appends.append(operation.element)
            suffix.append(operation.element)
        elif operation.elements is not None and transaction.outcome == "ok":
            start = 0 if operation.key in read_keys else len(operation.elements) - len(suffix)
            operation.is_consistent = operation.elements[start:] == suffix
            operation.reader, operation.earlier_appends = transaction, set(appends)
            transaction.reads[index], expected[operation.key] = operation, list(operation.elements)
            read_keys.add(operation.key)


def has_process_order(source, target):
    return source.process == target.process and source.rank < target.rank and source.outcome == "ok"


def has_real_time_order(source, target, evidence):
    stream, stamp, holds = source.timing.stream, source.timing.endStamp, evidence.kind == "line-order"
    if evidence.kind == "skew-bound":
        stamp, holds = stamp + evidence.bound, evidence.bound >= 0
    elif evidence.kind == "message-chain":
        holds = len(evidence.samples) > 0
        for request, reply in zip(evidence.samples[0::2], evidence.samples[1::2], strict=True):
            holds &= request.stream == stream and stamp < request.sendStamp and request.reading < reply.reading
            holds &= request.recorder == reply.recorder and request.incarnation == reply.incarnation
            stream, stamp = reply.stream, reply.receiveStamp
    return holds and source.outcome == "ok" and stream == target.timing.stream and stamp < target.timing.startStamp


def derive_dependencies(source, target, read):
    """Yields (kind, elements...) for each edge from `source` to `target` that holds with `read`."""
    pairs = list(product(source.appends[read.key], target.appends[read.key]))
    yield from (("ww", a, b) for a, b in pairs if a in read.elements and not occurs_before(b, a, read.elements))
    if read.reader is target:
        yield from (("wr", element) for element in source.appends[read.key] if element in read.elements)
    if read.reader is source:
        yield from (("rw", element) for element in target.appends[read.key] if element not in read.elements)
        yield from (("snapshot-ww", a, b) for a, b in pairs if b not in read.elements)


def classify_cycle(kinds):
    """Returns the index in CYCLE_CLASSES of a cycle whose edges have `kinds`."""
    if kinds.count("rw") > 1:
        return 4 if ("rw", "rw") in zip(kinds, kinds[1:] + kinds[:1]) else 3
    return 2 if "rw" in kinds or "snapshot-ww" in kinds else int("wr" in kinds)


def find_closed_walks(successors, start):
    """Yields the edge kinds of walks from `start` to itself, among them a shortest one of each class."""
    queue, visited = [(start, [])], set()
    for rank, path in queue:
        for kind, target in successors[rank]:
            kinds = [*path, kind]
            # The added ww keeps the last edge of an open path from counting as adjacent to the first.
            state = (target, classify_cycle([*kinds, "ww"]), "rw" in kinds, kinds[0] == "rw", kind == "rw")
            if target == start:
                yield kinds
            elif state not in visited:
                visited.add(state)
                queue.append((target, kinds))


class Verifier:
    """Verifies the claim of one proof, and tracks the transactions and witnesses that the claim has not used."""

    def __init__(self, proof):
        pairs = [(("transaction", entry.rank), entry) for entry in proof.transactions]
        pairs += [(("commit witness", entry.transaction), entry) for entry in proof.commitWitnesses]
        pairs += [(("clock witness", vars(entry)["from"], entry.to), entry) for entry in proof.clockWitnesses]
        self.proof, self.entries, self.unused = proof, build_dict(pairs, "rank or witness"), set(dict(pairs))

    def get_entry(self, *name):
        require(name in self.entries, f"{name} is missing")
        self.unused.discard(name)
        return self.entries[name]

    def get_read(self, transaction, operation):
        reads = self.get_entry("transaction", transaction).reads
        require(operation in reads, f"operation {operation} of transaction {transaction} is not a committed read")
        return reads[operation]

    def get_commit_observer(self, writer):
        """Requires that `writer` is committed, and returns the ok transaction that shows it."""
        if writer.outcome == "ok":
            return writer
        witness = self.get_entry("commit witness", writer.rank)
        read = self.get_read(**vars(witness.read))
        is_observed = witness.element in read.elements and witness.element in writer.appends[read.key]
        require(writer.outcome == "indeterminate" and is_observed, f"transaction {writer.rank} is not committed")
        return read.reader

    def has_ended_before(self, source, target):
        return has_real_time_order(source, target, self.get_entry("clock witness", source.rank, target.rank).evidence)

    def is_valid_edge(self, edge, source, target):
        if edge.kind == "process":
            return has_process_order(source, target)
        if edge.kind == "realtime":
            return self.has_ended_before(source, target)
        reader = target if edge.kind == "wr" else source
        read = self.get_read(**vars(edge.witness)) if edge.kind == "ww" else self.get_read(reader.rank, edge.operation)
        elements = [edge.element] if edge.kind in ("wr", "rw") else [edge.fromElement, edge.toElement]
        return read.key == edge.key and (edge.kind, *elements) in derive_dependencies(source, target, read)

    def derive_successors(self, members, claim):
        """Returns the graph of steps 1 to 4 of the minimality rule, as a set of (kind, target rank) for each rank."""
        witnesses = [edge.witness for edge in claim.edges if edge.kind == "ww"] + getattr(claim, "conflictingReads", [])
        reads = [self.get_read(**vars(witness)) for witness in witnesses]
        reads += [read for member in members for read in member.reads.values()]
        discarded_keys = {read.key for read in reads if len(set(read.elements)) < len(read.elements)}
        discarded_keys |= {read.key for read, other in combinations(reads, 2) if are_incompatible(read, other)}
        reads, successors = [read for read in reads if read.key not in discarded_keys], defaultdict(set)
        for source, target in permutations(members, 2):
            kinds = {kind for read in reads for kind, *_ in derive_dependencies(source, target, read)}
            if self.proof.type not in CYCLE_CLASSES and has_process_order(source, target):
                kinds.add("process")
            if any(has_real_time_order(source, target, witness.evidence) for witness in self.proof.clockWitnesses):
                kinds.add("realtime")
            successors[source.rank] |= {(kind, target.rank) for kind in kinds}
        return successors

    def verify_cycle(self, claim):
        members = [self.get_entry("transaction", vars(edge)["from"]) for edge in claim.edges]
        require(len({member.rank for member in members}) == len(members) >= 2, "edges do not form a simple cycle")
        for edge, source, target in zip(claim.edges, members, members[1:] + members[:1]):
            self.get_commit_observer(source)
            holds = edge.to == target.rank and self.is_valid_edge(edge, source, target)
            require(holds, f"{edge.kind} edge from {source.rank} to {edge.to} does not hold")
        kinds, successors = [edge.kind for edge in claim.edges], self.derive_successors(members, claim)
        observers = [self.get_commit_observer(member) for member in members if member.outcome != "ok"]
        cycle_class = max(classify_cycle(kinds), int(not all(observer.sweep for observer in observers)))
        for walk in (walk for member in members for walk in find_closed_walks(successors, member.rank)):
            require(len(walk) >= len(kinds) or classify_cycle(walk) > cycle_class, f"not minimal: {walk}")
        suffix = "-realtime" if "realtime" in kinds else "-process" if "process" in kinds else ""
        return CYCLE_CLASSES[cycle_class] + suffix

    def is_valid_writer_claim(self, claim, read):
        writer, element, elements = self.get_entry("transaction", claim.writer), claim.element, read.elements
        appends = writer.appends[read.key]
        require(element in appends, f"writer {claim.writer} does not append {element} to key {read.key}")
        if claim.kind == "lost-write":
            is_ordered = self.has_ended_before(self.get_commit_observer(writer), read.reader)
            return is_ordered and read.reader.sweep is True and element not in elements
        require(element in elements, f"the read of key {read.key} lacks {element}")
        if claim.kind == "intermediate-read":
            is_intermediate = occurs_before(element, claim.laterElement, appends) and claim.laterElement not in elements
            return is_intermediate and writer is not read.reader
        if claim.kind == "reordered-appends":
            pair = (claim.earlierElement, element)
            return occurs_before(*pair, appends) and not occurs_before(*pair, elements)
        if claim.kind == "dirty-update":
            failed = self.get_entry("transaction", claim.failedWriter)
            is_aborted = failed.outcome == "fail" and claim.failedElement in failed.appends[read.key]
            return is_aborted and writer.outcome != "fail" and occurs_before(claim.failedElement, element, elements)
        return claim.kind == "aborted-read" and writer.outcome == "fail"

    def is_valid_direct_claim(self, claim):
        read = self.get_read(**vars(claim.read))
        if claim.kind == "internal":
            return not read.is_consistent
        if claim.kind == "missed-own-append":
            return claim.element in read.earlier_appends and claim.element not in read.elements
        if claim.kind == "future-read":
            return claim.element in (set(read.reader.appends[read.key]) - read.earlier_appends) & set(read.elements)
        if claim.kind == "duplicate-elements":
            return read.elements.count(claim.element) > 1
        if claim.kind == "garbage-read":
            has_writer = any(claim.element in writer.appends[read.key] for writer in self.proof.transactions)
            return claim.element in read.elements and not has_writer
        if claim.kind == "incompatible-order":
            return are_incompatible(read, self.get_read(**vars(claim.otherRead)))
        if claim.kind == "lost-update":
            other = self.get_read(**vars(claim.otherRead))
            are_equal = other.reader is not read.reader and (other.key, other.elements) == (read.key, read.elements)
            return are_equal and all(r.reader.appends[r.key] and not r.earlier_appends for r in (read, other))
        return self.is_valid_writer_claim(claim, read)


def verify_proof(text):
    """Returns the type of the anomaly that the JSON document `text` proves."""
    document = json.loads(text, object_pairs_hook=build_dict)
    proof = json.loads(text, object_hook=lambda fields: SimpleNamespace(**fields))
    require((proof.format, proof.version) == ("isoproof-proof", 1), "unsupported format or version")
    del document["digest"]
    canonical = json.dumps(document, sort_keys=True, separators=(",", ":"), ensure_ascii=False)
    require(hashlib.sha256(canonical.encode()).hexdigest() == proof.digest, "digest does not match")
    appends, verifier, claim = [], Verifier(proof), proof.claim
    for transaction in proof.transactions:
        index_operations(transaction)
        appends += [(key, element) for key, elements in transaction.appends.items() for element in elements]
    require(len(set(appends)) == len(appends), "an element is appended to the same key twice")
    require(claim.kind == "cycle" or verifier.is_valid_direct_claim(claim), f"{claim.kind} claim does not hold")
    expected = verifier.verify_cycle(claim) if claim.kind == "cycle" else DIRECT_TYPES.get(claim.kind, claim.kind)
    require(proof.type == expected, f"type is {proof.type}, expected {expected}")
    require(not verifier.unused, f"the claim does not use {verifier.unused}")
    return expected


def verify_file(path):
    try:
        anomaly_type = verify_proof(Path(path).read_text(encoding="utf-8-sig"))
    except (OSError, ValueError, AttributeError, LookupError, TypeError, RecursionError) as error:
        print(f"{path}: rejected: {error}")
        return False
    condition = " if no other transaction appends the element" if anomaly_type == "garbage-read" else ""
    print(f"{path}: {anomaly_type} holds{condition}")
    return True


if __name__ == "__main__":
    sys.exit(int(not all([verify_file(path) for path in sys.argv[1:]])) if sys.argv[1:] else __doc__)
