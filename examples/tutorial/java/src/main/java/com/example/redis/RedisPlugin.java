package com.example.redis;

import io.isoproof.api.*;
import java.time.Duration;
import java.util.*;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Response;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;

/** Connects Isoproof to one Redis server. docs/tutorial.md explains it. */
public final class RedisPlugin implements DatabasePlugin {
  @Override
  public String getName() {
    return "redis";
  }

  @Override
  public List<PluginOption> getOptions() {
    return List.of(PluginOption.ofChoice("persistence", "How Redis saves data", "log", "snapshot"));
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    if (cluster.nodes().size() != 1) {
      throw new IllegalArgumentException("expected 1 node, but got " + cluster.nodes().size());
    }
    return new RedisDatabase(cluster.nodes().getFirst(), cluster.runId() + ":");
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    String appendOnly = cluster.getOption("persistence").equals("log") ? "yes" : "no";
    return Optional.of((node, directory, firstStart) -> new NodeCommand.Foreground(List.of(
        "redis-server", "--bind", node.host(), "--port", Integer.toString(node.port()),
        "--protected-mode", "no", "--appendonly", appendOnly, "--appendfsync", "always")));
  }

  private record RedisDatabase(Node server, String keyPrefix) implements Database {
    @Override
    public Client openClient(Node node, Duration timeout) {
      // This class of the driver has one connection, and never retries a command.
      Jedis connection = new Jedis(node.host(), node.port(), (int) timeout.toMillis());
      try {
        connection.ping();
        return new RedisClient(connection, keyPrefix);
      } catch (RuntimeException e) {
        connection.close();
        throw e;
      }
    }

    @Override
    public void tearDown() {
      try (Jedis connection = new Jedis(server.host(), server.port())) {
        String cursor = ScanParams.SCAN_POINTER_START;
        do {
          var page = connection.scan(cursor, new ScanParams().match(keyPrefix + "*").count(1000));
          page.getResult().forEach(connection::unlink);
          cursor = page.getCursor();
        } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
      }
    }
  }

  private record RedisClient(Jedis connection, String keyPrefix) implements Client {
    @Override
    public void executeTransaction(Transaction transaction) {
      var commands = connection.multi();
      List<Runnable> resultSetters = new ArrayList<>();
      for (MicroOperation operation : transaction.getOperations()) {
        String key = keyPrefix + operation.key();
        switch (operation) {
          case MicroOperation.Append append -> commands.rpush(key, Long.toString(append.value()));
          case MicroOperation.Read read -> {
            var reply = commands.lrange(key, 0, -1);
            resultSetters.add(() -> setResult(read, reply));
          }
        }
      }
      transaction.markCommitSent();
      commands.exec();
      resultSetters.forEach(Runnable::run);
    }

    /** Corrupt data is an anomaly, which an exception would hide. */
    private static void setResult(MicroOperation.Read read, Response<List<String>> reply) {
      try {
        read.parseResult(reply.get(), Long::parseLong);
      } catch (JedisDataException e) {
        if (!e.getMessage().startsWith("WRONGTYPE")) { // A Redis error starts with its code.
          throw e;
        }
        read.reportCorruption("the key holds no list");
      }
    }

    /** Redis runs no command before EXEC. After it, any error may follow the commit. */
    @Override
    public ErrorOutcome classifyError(Exception error, Transaction transaction) {
      return transaction.isCommitSent() ? ErrorOutcome.INDETERMINATE : ErrorOutcome.FAILED;
    }

    /** Called only after an error, which may have left the connection inside MULTI. */
    @Override
    public boolean isConnected() {
      return false;
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
