package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExitRulesTest {
  private final ExternalPlugin plugin = new ExternalPlugin();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''    | ''          | 0   | false
          3, 75 | ''          | 75  | true
          3, 75 | ''          | 7   | false
          ''    | ^no quorum$ | 1   | true
          ''    | ^no quorum$ | -1  | true
          ''    | ^no quorum$ | 134 | true
          ''    | ^no quorum$ | 135 | false
          ''    | ^no quorum$ | 139 | false
          ''    | no leader   | 1   | false
          1     | no quorum   | 1   | true
          1     | no quorum   | 2   | false
          1     | no leader   | 1   | false
          """)
  void exitIsNormalIfItSatisfiesEachOption(
      String codes, String pattern, int exitCode, boolean expectedNormal) {
    Map<String, String> options =
        Map.of("normal-exit-codes", codes, "normal-exit-pattern", pattern);

    assertThat(plugin.isNormalExit(options, exitCode, "starting\nno quorum\nexiting\n"))
        .isEqualTo(expectedNormal);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true  | Segmentation fault
          true  | bash: line 1:  4712 Bus error               (core dumped) helper
          true  | LOG:  server process (PID 81) was terminated by signal 6: Aborted
          true  | 12:M # Background saving terminated by signal 11
          true  | 12:C # Redis 7.0.15 crashed by signal: 11, si_code: 1
          true  | [ERROR] mysqld got signal 11 ;
          true  | INFO exited: server (terminated by SIGSEGV; not expected)
          true  | [signal SIGSEGV: segmentation violation code=0x1 addr=0x0 pc=0x47e0d5]
          true  | `#  SIGSEGV (0xb) at pc=0x00007f3a, pid=7, tid=8`
          true  | ==7==ERROR: AddressSanitizer: heap-use-after-free
          false | Installed handlers for SIGSEGV, SIGBUS and signal 11
          false | D-Bus error: no session bus
          false | LOG:  server process (PID 81) was terminated by signal 9: Killed
          false | LOG:  startup process (PID 81) was terminated by signal 3: Quit
          false | got signal 15 (Terminated)
          false | Aborted connection 12 to db: 'isoproof'
          false | ERROR:  floating-point exception
          """)
  void defaultPatternsMatchOnlyProgramErrors(boolean expectedCrash, String line) {
    assertThat(
            plugin.getCrashLogPatterns(Map.of()).stream()
                .anyMatch(pattern -> Pattern.compile(pattern).matcher(line).find()))
        .isEqualTo(expectedCrash);
  }
}
