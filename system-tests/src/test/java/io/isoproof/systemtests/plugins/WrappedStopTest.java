package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a server whose start command also starts its storage engine. */
@Requires(Prerequisite.REDIS)
class WrappedStopTest {
  /** A proxy for Redis that exits with 101 on SIGTERM. */
  private static final String SERVER =
      """
      import asyncio, os, signal
      signal.signal(signal.SIGTERM, lambda *_: os._exit(101))
      async def copy_stream(reader, writer):
          try:
              while chunk := await reader.read(65536):
                  writer.write(chunk)
          finally:
              writer.close()
      async def serve_client(reader, writer):
          redis_reader, redis_writer = await asyncio.open_unix_connection("redis.sock")
          await asyncio.gather(copy_stream(reader, redis_writer), copy_stream(redis_reader, writer))
      async def serve_clients():
          address = os.environ["ISOPROOF_HOST"], int(os.environ["ISOPROOF_PORT"])
          await (await asyncio.start_server(serve_client, *address)).serve_forever()
      asyncio.run(serve_clients())
      """;

  @Test
  void failedStopUnderAWrapperExitsWithFour(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("server.py"), SERVER);
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            RedisRuns.TUTORIAL.resolve("python/redis_client.py"),
            """
        nodes: 1
        options:
          start-command: >
            redis-server --port 0 --unixsocket redis.sock --appendonly yes --appendfsync always &
            until redis-cli -s redis.sock ping; do sleep 0.1; done;
            exec /usr/bin/python3 "${TEST_DIRECTORY}/server.py"
        """);

    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            RedisRuns.createRunCommand(testFile, RedisRuns.PROCESS_FAULTS))) {
      RedisRuns.awaitHealedFaults(run, RedisRuns.PROCESS_FAULTS.size());
      run.stopAfterCoverage();
      assertThat(run.awaitExit(4).standardOutput()).contains("node-exits", "exited with code 101");
    }
  }
}
