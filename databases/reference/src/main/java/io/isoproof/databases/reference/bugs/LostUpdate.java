package io.isoproof.databases.reference.bugs;

import io.isoproof.api.MicroOperation;
import io.isoproof.databases.reference.transaction.TransactionRequest;

/**
 * Classifies a key by the transaction's first access, so a key that is read and then written
 * escapes the conflict check. Two transactions can then read one version and both append to it.
 */
final class LostUpdate {
  private LostUpdate() {}

  static boolean escapesCheck(TransactionRequest transaction, long key) {
    for (MicroOperation operation : transaction.getOperations()) {
      if (operation.key() == key) {
        return operation instanceof MicroOperation.Read;
      }
    }
    return false;
  }
}
