package io.isoproof.run.log;

import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Map;

/** The control records that {@link MachineLog} replays. */
public sealed interface MachineRecord extends ControlRecord {
  /** An address of an agent's machine that the other machines of the fleet can reach. */
  record MachineAddress(String host, int port) {}

  /** An agent whose machine is lost, with the nodes and roles that it had at the loss. */
  record LostMachine(String agent, String host, List<String> nodes, List<TargetRole> roles) {}

  /** Agents that joined the run or changed their address, so that a successor can probe them. */
  record MachinesJoined(long timeMillis, Map<String, MachineAddress> addressesByAgent)
      implements MachineRecord {}

  /** All machines that are lost now. Any that the previous such record had besides has returned. */
  record MachinesLost(long timeMillis, List<LostMachine> machines) implements MachineRecord {}

  /** All machines that are lost now, after the seal. No history has it, so it decides nothing. */
  record MachinesLostAfterSeal(long timeMillis, List<LostMachine> machines)
      implements MachineRecord {}
}
