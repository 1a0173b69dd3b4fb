package io.isoproof.proof.explain;

import static io.isoproof.proof.explain.Sentence.fromTemplate;
import static java.util.Objects.requireNonNull;

import io.isoproof.history.QueryKind;
import io.isoproof.proof.Operation;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.ReadReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Formats the parts of one proof as spans. It remembers the keys and elements that sentences cite,
 * to highlight them in the transactions afterwards. The explaining thread owns an instance.
 */
final class ProofFormatter {
  private static final int MAX_UNABBREVIATED_COUNT = 8;
  private static final int MAX_UNCITED_OPERATION_COUNT = 64;
  private static final int TRAILING_ELEMENT_COUNT = 3;
  private static final int MAX_OCCURRENCE_COUNT = 3;

  private final List<ProofTransaction> transactions;
  private final Map<Long, Integer> indexesByRank = new HashMap<>();
  private final Map<String, Set<String>> citedElements = new HashMap<>();
  private final Set<ReadReference> citedReads = new HashSet<>();
  private final Set<Long> labelledRanks = new HashSet<>();

  ProofFormatter(Proof proof) {
    transactions = proof.transactions();
    transactions.forEach(
        transaction -> indexesByRank.put(transaction.rank(), indexesByRank.size()));
  }

  ProofTransaction getTransaction(long rank) {
    return transactions.get(getIndex(rank));
  }

  String getKey(ReadReference read) {
    return getRead(read).key();
  }

  List<String> getElements(ReadReference read) {
    return requireNonNull(getRead(read).elements());
  }

  boolean isLabelled(long rank) {
    return labelledRanks.contains(rank);
  }

  Span formatLabel(long rank) {
    labelledRanks.add(rank);
    return new Span(Span.Kind.TRANSACTION, "T" + (getIndex(rank) + 1));
  }

  static Span formatWitness(String element) {
    return new Span(Span.Kind.WITNESS, element);
  }

  /** Returns a clause such as "T1 appended 3 to key 7". */
  Sentence citeAppend(long rank, String key, String element) {
    addCitation(key, List.of(element));
    return fromTemplate(
        "{} appended {} to key {}", formatLabel(rank), formatWitness(element), formatKey(key));
  }

  /** Returns a clause such as "T1 read key 7 as [1, 3]". */
  Sentence citeRead(ReadReference read, String... witnesses) {
    addCitation(getKey(read), List.of(witnesses));
    citedReads.add(read);
    Span reader = formatLabel(read.transaction());
    Span key = formatKey(getKey(read));
    Sentence list = formatList(getElements(read), List.of(witnesses));
    QueryKind query = getRead(read).query();
    if (query == null) {
      return fromTemplate("{} read key {} as {}", reader, key, list);
    }
    return getRead(read).hasMissingRow()
        ? fromTemplate("{} got no row for key {} from a {} query", reader, key, query.getKeyword())
        : fromTemplate("{} read key {} as {} in a {} query", reader, key, list, query.getKeyword());
  }

  /**
   * Formats the micro-operations; in a large transaction, only the cited ones and the first others
   * on cited keys.
   */
  List<Sentence> formatOperations(ProofTransaction transaction) {
    List<Operation> operations = transaction.operations();
    List<Sentence> sentences = new ArrayList<>();
    boolean omitsCitedKey = false;
    for (int index = 0; index < operations.size(); index++) {
      boolean hasCitedKey = citedElements.containsKey(operations.get(index).key());
      if (operations.size() <= MAX_UNABBREVIATED_COUNT
          || (hasCitedKey
              && (sentences.size() < MAX_UNCITED_OPERATION_COUNT || isCited(transaction, index)))) {
        sentences.add(formatOperation(operations.get(index)));
      } else {
        omitsCitedKey |= hasCitedKey;
      }
    }
    int omittedCount = operations.size() - sentences.size();
    if (omittedCount > 0) {
      sentences.add(
          fromTemplate(omitsCitedKey ? "{} more" : "{} more on other keys", omittedCount));
    }
    return sentences;
  }

  private boolean isCited(ProofTransaction transaction, int index) {
    return transaction.operations().get(index)
            instanceof Operation.Append(String key, String element)
        ? citedElements.getOrDefault(key, Set.of()).contains(element)
        : citedReads.contains(new ReadReference(transaction.rank(), index));
  }

  private Sentence formatOperation(Operation operation) {
    Set<String> witnesses = citedElements.getOrDefault(operation.key(), Set.of());
    return switch (operation) {
      case Operation.Append(String key, String element) ->
          fromTemplate("append({}, {})", formatKey(key), formatElement(element, witnesses));
      case Operation.Read(String key, List<String> elements, QueryKind query) -> {
        if (elements == null) {
          yield fromTemplate("read({})", formatKey(key));
        }
        Sentence list = formatList(elements, witnesses);
        yield query == null
            ? fromTemplate("read({}) = {}", formatKey(key), list)
            : fromTemplate(
                "read({} by {}) = {}",
                formatKey(key),
                query.getKeyword(),
                elements.isEmpty() ? "no row" : list);
      }
    };
  }

  /**
   * Formats a list; of a long one, only the first element, the first occurrences of each witness
   * and the last elements.
   */
  private static Sentence formatList(List<String> elements, Collection<String> witnesses) {
    List<Span> spans = new ArrayList<>(List.of(new Span(Span.Kind.VALUE, "[")));
    Map<String, Integer> countsByWitness = new HashMap<>();
    boolean previousShown = false;
    for (int index = 0; index < elements.size(); index++) {
      boolean shown =
          elements.size() <= MAX_UNABBREVIATED_COUNT
              || index == 0
              || index >= elements.size() - TRAILING_ELEMENT_COUNT
              || (witnesses.contains(elements.get(index))
                  && countsByWitness.merge(elements.get(index), 1, Integer::sum)
                      <= MAX_OCCURRENCE_COUNT);
      if (shown) {
        if (index > 0) {
          spans.add(new Span(Span.Kind.VALUE, ", "));
        }
        spans.add(formatElement(elements.get(index), witnesses));
      } else if (previousShown) {
        spans.add(new Span(Span.Kind.VALUE, ", ..."));
      }
      previousShown = shown;
    }
    spans.add(new Span(Span.Kind.VALUE, "]"));
    return new Sentence(spans);
  }

  private static Span formatElement(String element, Collection<String> witnesses) {
    return new Span(witnesses.contains(element) ? Span.Kind.WITNESS : Span.Kind.VALUE, element);
  }

  private static Span formatKey(String key) {
    return new Span(Span.Kind.KEY, key);
  }

  private void addCitation(String key, List<String> elements) {
    citedElements.computeIfAbsent(key, _ -> new HashSet<>()).addAll(elements);
  }

  private int getIndex(long rank) {
    return requireNonNull(indexesByRank.get(rank));
  }

  private Operation.Read getRead(ReadReference read) {
    return (Operation.Read) getTransaction(read.transaction()).operations().get(read.operation());
  }
}
