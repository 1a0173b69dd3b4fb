package io.isoproof.systemtests.agent;

import io.isoproof.agent.network.PrivateNamespace;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.testsupport.Prerequisite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The privileges and programs of an agent. Each is set up in new namespaces. */
enum Environment {
  /** A local run by the current user, with nftables. */
  LOCAL,
  /** A local run with a nonzero user ID, with nftables. */
  LOCAL_WITHOUT_ROOT,
  /** A local run with a nonzero user ID on a machine without nftables. */
  LOCAL_WITHOUT_ROOT_OR_NFT,
  /** A root agent with {@code --firewall}, whose nodes share one address. */
  FLEET;

  List<String> createCommandPrefix() throws IOException {
    Prerequisite.NAMESPACES.assumePresent();
    Prerequisite.IPROUTE.assumePresent();
    List<String> prefix = new ArrayList<>(PrivateNamespace.createCommandPrefix());
    Optional<String> nft = Commands.findProgram("nft");
    if (isRoot() && (this == LOCAL_WITHOUT_ROOT || this == LOCAL_WITHOUT_ROOT_OR_NFT)) {
      prefix.addAll(
          prefix.indexOf("--net"),
          List.of("--user", "--map-user=1000", "--map-group=1000", "--keep-caps"));
    }
    if (this != LOCAL_WITHOUT_ROOT_OR_NFT) {
      Prerequisite.NFTABLES.assumePresent();
      if (this == FLEET) {
        Prerequisite.ROOT.assumePresent();
      }
      return prefix;
    }
    nft.ifPresent(
        path ->
            prefix.addAll(
                List.of("sh", "-c", "mount --bind /dev/null \"$0\" && exec \"$@\"", path)));
    return prefix;
  }

  private static boolean isRoot() {
    return ProcessEntry.readCurrent().readUserId().orElseThrow() == 0;
  }
}
