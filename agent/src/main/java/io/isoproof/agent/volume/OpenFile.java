package io.isoproof.agent.volume;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import io.isoproof.agent.os.ProcessEntry;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A regular file that a process has open for writing.
 *
 * @param path the file's path in the mount namespace of {@code process}
 */
record OpenFile(ProcessEntry process, Path path, Object deviceId, Object fileKey) {
  /** The kernel's interfaces, and POSIX shared memory objects. */
  private static final Pattern KERNEL_OBJECT = Pattern.compile("/(proc|sys)/.*|/dev/shm/[^/]*");

  /** Omits deleted files, which do not outlive the process. */
  static List<OpenFile> listWritableFiles(ProcessEntry process) {
    File[] descriptors = new File("/proc/" + process.pid() + "/fd").listFiles();
    return Stream.of(Objects.requireNonNullElse(descriptors, new File[0]))
        .flatMap(descriptor -> readDescriptor(process, descriptor.toPath()).stream())
        .toList();
  }

  private static Optional<OpenFile> readDescriptor(ProcessEntry process, Path descriptor) {
    try {
      Path path = Files.readSymbolicLink(descriptor);
      if (!path.isAbsolute()
          || KERNEL_OBJECT.matcher(path.toString()).matches()
          || !Files.getPosixFilePermissions(descriptor, NOFOLLOW_LINKS).contains(OWNER_WRITE)) {
        return Optional.empty();
      }
      Map<String, Object> attributes =
          Files.readAttributes(descriptor, "unix:isRegularFile,nlink,dev,fileKey");
      // The process may have reused the descriptor for another file between these calls.
      return Objects.equals(attributes.get("isRegularFile"), true)
              && !Objects.equals(attributes.get("nlink"), 0)
              && path.equals(Files.readSymbolicLink(descriptor))
          ? Optional.of(
              new OpenFile(
                  process,
                  path,
                  Objects.requireNonNull(attributes.get("dev")),
                  Objects.requireNonNull(attributes.get("fileKey"))))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty(); // The descriptor was closed.
    }
  }

  boolean isSameFile(Path file) {
    try {
      return file.equals(path) || fileKey.equals(Files.getAttribute(file, "fileKey"));
    } catch (IOException _) {
      return false; // It does not exist.
    }
  }
}
