package io.isoproof.cli;

import io.isoproof.api.support.ErrorMessages;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Converts a failure to read or write a path that the user gave into a message. */
final class FileErrors {
  private FileErrors() {}

  static BadInputException createBadInput(Path path, Exception exception) {
    String cause =
        switch (exception) {
          case UncheckedIOException wrapper ->
              ErrorMessages.describeError(wrapper) + ": " + wrapper.getCause();
          case NoSuchFileException _ -> "no such file or directory";
          case AccessDeniedException _ -> "permission denied";
          case FileAlreadyExistsException _ -> "exists and is not a directory";
          case FileSystemException failure when failure.getReason() != null -> failure.getReason();
          default -> ErrorMessages.describeError(exception);
        };
    return new BadInputException(path + ": " + cause);
  }
}
