package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.ClosedStreams;
import io.isoproof.recorder.protocol.CrashVector;
import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.GroupState;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.TestVectors;
import io.isoproof.recorder.replica.DurableState;
import io.isoproof.recorder.replica.Storage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;

/** Defects that the simulation must detect. Each wraps a real component. */
enum PlantedDefect {
  NONE,

  /** The disk is created with {@code syncsLate}: each group is synced after it is acknowledged. */
  ACKNOWLEDGEMENT_BEFORE_FSYNC,

  /** A starting recorder believes that it lacks none of its peers' batches. */
  VOTE_BEFORE_CATCH_UP {
    @Override
    Storage wrapStorage(Storage storage) {
      return replaceResult(
          storage,
          "countMissing",
          count -> storage.getState().group().fence().sealEpoch() == 0 ? (Object) 0L : count);
    }
  },

  /** The fence does not survive a restart. */
  FORGOTTEN_FENCE {
    @Override
    Storage wrapStorage(Storage storage) {
      DurableState state = storage.getState();
      GroupState group = state.group();
      storage.saveState(
          new DurableState(
              new GroupState(
                  group.vector(),
                  Fence.NONE,
                  group.seal(),
                  group.established(),
                  group.closedStreams()),
              state.complete(),
              state.invocations()));
      return storage;
    }
  },

  /** An acknowledgement reveals the incarnation of its sender only. */
  NO_CRASH_VECTOR {
    @Override
    Message alterReply(Message message) {
      return hideIncarnations(message, _ -> true);
    }
  },

  /** Acknowledgements reveal restarts but not replacements, so a replaced recorder still counts. */
  REPLACED_RECORDER_COUNTS {
    @Override
    Message alterReply(Message message) {
      return hideIncarnations(
          message, incarnation -> CrashVector.getPlacementEpoch(incarnation) > 0);
    }
  },

  /** {@link #VOTE_BEFORE_CATCH_UP} on replacement machines only. */
  REPLACEMENT_VOTES_BEFORE_CATCH_UP,

  /** A relay reports the greatest length in a reply for each recorder in it. */
  RELAY_ALTERS_ACKNOWLEDGEMENTS {
    @Override
    Message alterRelayReply(Message.RelayReply reply) {
      long length =
          reply.acknowledgements().stream().mapToLong(Acknowledgement::length).max().orElseThrow();
      return mapAcknowledgements(reply, each -> copyAcknowledgement(each, each.vector(), length));
    }
  },

  /** A reader counts the batches that recorders copy from each other after sealing began. */
  READER_IGNORES_FENCE {
    @Override
    Message.Summary alterReaderSummary(Message.Summary summary) {
      GroupState group = summary.group();
      return replaceGroup(
          summary,
          new GroupState(
              group.vector(),
              Fence.NONE,
              group.seal(),
              group.established(),
              group.closedStreams()));
    }
  },

  /** A reader counts the batches that recorders copy from each other after a stream's closure. */
  READER_IGNORES_CLOSURE {
    @Override
    Message.Summary alterReaderSummary(Message.Summary summary) {
      return replaceGroup(summary, summary.group().withClosedStreams(ClosedStreams.NONE));
    }
  };

  /** Applied to each summary that a reader receives. */
  Message.Summary alterReaderSummary(Message.Summary summary) {
    return summary;
  }

  /** Applied to each message that a relay sends to a worker. */
  Message alterRelayReply(Message.RelayReply reply) {
    return reply;
  }

  /** Applied each time a recorder starts. */
  Storage wrapStorage(Storage storage) {
    return storage;
  }

  /** Applied to each message that a worker receives. */
  Message alterReply(Message message) {
    return message;
  }

  PlantedDefect getDefectOfReplacement() {
    return this == REPLACEMENT_VOTES_BEFORE_CATCH_UP ? VOTE_BEFORE_CATCH_UP : this;
  }

  private static Message.Summary replaceGroup(Message.Summary summary, GroupState group) {
    return new Message.Summary(
        summary.recorder(),
        group,
        summary.complete(),
        summary.active(),
        summary.sealStored(),
        summary.fetchIntervalMillis(),
        summary.firstReplacementMask(),
        summary.lengths(),
        summary.missingLengths(),
        summary.invocations());
  }

  private static Message hideIncarnations(Message message, LongPredicate isHidden) {
    return mapAcknowledgements(
        message,
        reply -> copyAcknowledgement(reply, filterVector(reply, isHidden), reply.length()));
  }

  private static Message mapAcknowledgements(
      Message message, UnaryOperator<Acknowledgement> mapper) {
    return message instanceof Message.RelayReply reply
        ? new Message.RelayReply(
            reply.route(), reply.acknowledgements().stream().map(mapper).toList())
        : mapper.apply((Acknowledgement) message);
  }

  private static CrashVector filterVector(Acknowledgement reply, LongPredicate isHidden) {
    long[] incarnations = new long[reply.vector().size()];
    for (int index = 0; index < incarnations.length; index++) {
      long incarnation = reply.vector().getIncarnation(index);
      incarnations[index] =
          index != reply.recorder() && isHidden.test(incarnation) ? 0 : incarnation;
    }
    return TestVectors.createVector(incarnations);
  }

  private static Acknowledgement copyAcknowledgement(
      Acknowledgement reply, CrashVector vector, long length) {
    return new Acknowledgement(
        reply.recorder(),
        vector,
        reply.result(),
        length,
        reply.attempt(),
        reply.invocationCounts(),
        reply.flowControl(),
        reply.sendStamp(),
        reply.arrivalReading(),
        reply.replyReading(),
        reply.workloadEnded());
  }

  private static Storage replaceResult(
      Storage storage, String methodName, UnaryOperator<Object> replace) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(storage, arguments);
            return method.getName().equals(methodName) ? replace.apply(result) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }
}
