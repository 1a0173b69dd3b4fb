package io.isoproof.recorder.network;

import io.isoproof.recorder.RecorderStatus;
import io.isoproof.transport.Request;

/** Asks a recorder for its status. */
record GetStatus() implements Request<RecorderStatus> {}
