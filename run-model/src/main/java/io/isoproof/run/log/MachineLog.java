package io.isoproof.run.log;

import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.MachineRecord.MachineAddress;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a run's log says about its machines. Only a loss in the history, at its end, decides
 * anything.
 */
public final class MachineLog {
  private final Map<String, MachineAddress> addressesByAgent = new HashMap<>();
  private final Map<String, LostMachine> lastLossByAgent = new LinkedHashMap<>();
  private List<LostMachine> lostMachines = List.of();
  private List<LostMachine> machinesLostAfterSeal = List.of();

  MachineLog() {}

  void applyRecord(MachineRecord record) {
    switch (record) {
      case MachineRecord.MachinesJoined joined ->
          addressesByAgent.putAll(joined.addressesByAgent());
      case MachineRecord.MachinesLost lost -> {
        lostMachines = List.copyOf(lost.machines());
        lostMachines.forEach(machine -> lastLossByAgent.put(machine.agent(), machine));
      }
      case MachineRecord.MachinesLostAfterSeal lost -> {
        machinesLostAfterSeal = List.copyOf(lost.machines());
        machinesLostAfterSeal.forEach(machine -> lastLossByAgent.put(machine.agent(), machine));
      }
    }
  }

  public Map<String, MachineAddress> getAddressesByAgent() {
    return Collections.unmodifiableMap(addressesByAgent);
  }

  /** Returns the machines that are lost at the end of the history, and those lost after it. */
  public List<LostMachine> getLostMachines() {
    return Stream.concat(
            lostMachines.stream(),
            machinesLostAfterSeal.stream().filter(machine -> !isLost(machine.agent())))
        .toList();
  }

  /** Returns the machines that were lost for a time, and are not any more. */
  public List<LostMachine> listReturnedMachines() {
    return lastLossByAgent.values().stream()
        .filter(machine -> !isLost(machine.agent()) && !machinesLostAfterSeal.contains(machine))
        .toList();
  }

  public boolean isLost(String agentName) {
    return lostMachines.stream().anyMatch(machine -> machine.agent().equals(agentName));
  }

  public boolean isNodeLost(String nodeName) {
    return lostMachines.stream().anyMatch(machine -> machine.nodes().contains(nodeName));
  }
}
