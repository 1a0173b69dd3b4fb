package io.isoproof.api;

import java.time.Duration;
import java.util.List;

/**
 * Gives the statements that a plugin's clients send, as a script for the database's own shell. It
 * never connects. Build the text with the code that the clients use, so that the two cannot differ.
 */
public interface StatementFormatter {
  /**
   * One statement, with its parameters' values and its terminator.
   *
   * @param reads the transaction's reads that it answers. Their results follow it as a comment
   */
  record Statement(String text, List<MicroOperation.Read> reads) {
    public Statement {
      reads = List.copyOf(reads);
    }

    /** Creates a statement that answers no read. */
    public Statement(String text) {
      this(text, List.of());
    }
  }

  /** Returns the script's file extension, such as {@code sql}. */
  String getFileExtension();

  /** Returns what starts a comment that ends with its line, such as {@code --}. */
  String getCommentPrefix();

  /** Returns sentences on where the script may differ from what the clients sent. */
  default List<String> listRemarks() {
    return List.of();
  }

  /** Returns the statements that create the run's tables. */
  default List<String> listSchemaStatements() {
    return List.of();
  }

  /**
   * Returns the statements of {@code transaction}, from its start to its commit.
   *
   * @param timeout as in {@link Database#openClient}
   */
  List<Statement> formatTransaction(Transaction transaction, Duration timeout);
}
