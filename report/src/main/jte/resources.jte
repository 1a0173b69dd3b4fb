@import io.isoproof.report.RoleSummary
@import java.util.List
@param List<RoleSummary> roles
@if(!roles.isEmpty())
  <section id="resources">
    <h2>Resource use</h2>
    <p class="note">Mean / peak, summed over each role's processes. A machine's CPU use includes its kernel and all its processes; near 100%, it limits the run.</p>
    <div class="scroll tall">
      <table>
        <thead><tr><th>Role</th><th>Processes</th><th>Cores</th><th>Memory</th><th>Busiest machine's CPU</th></tr></thead>
        <tbody>
        @for(RoleSummary role : roles)
          <tr>
            <td>${role.role().toString()}</td>
            <td>${role.processCount()}</td>
            <td>${role.cpuCores().formatCores()}</td>
            <td>${role.residentBytes().formatSize()}</td>
            <td>${role.maxMachineUtilization().peak().signum() == 0 ? "not measured" : role.maxMachineUtilization().formatPercentage()}</td>
          </tr>
        @endfor
        </tbody>
      </table>
    </div>
  </section>
@endif
