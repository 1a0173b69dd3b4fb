package io.isoproof.recorder.storage;

import io.isoproof.history.HistoryFormatException;

/** A running recorder found damage, so it must start a new incarnation and catch up. */
public final class DamagedFileException extends RuntimeException {
  DamagedFileException(String fileName, HistoryFormatException cause) {
    super(fileName + " is damaged: " + cause.getMessage(), cause);
  }
}
