package org.accrete.verification.simulator.costs;

import java.nio.ByteBuffer;
import org.accrete.core.env.Network.Traffic;
import org.accrete.runtime.exchange.FrameCodec;

/** What things cost, in nanoseconds of a processor at full speed. */
public final class CostModel {
  /** Measured, for one end: half of 0.23 ms, and half of 9 ns. */
  static final double PACKET_NANOS = 115_000;

  static final double BYTE_NANOS = 4.5;

  /** Measured: the processor time on disk in the forest's load, over the bytes written. */
  static final double WRITTEN_BYTE_NANOS = 2.7;

  /** Measured likewise: the computing in that load's seal, over the bytes merged. */
  static final double MERGED_BYTE_NANOS = 7;

  /**
   * For each unit of work that a worker's step reports. Fitted to the computing of the main job.
   */
  static final double ROW_NANOS = 150;

  /**
   * For each row that a pass serves, pulls or writes. Fitted to the forest's load, and with the
   * bytes of its ranges, whose simulated frames are nearly all headers.
   */
  static final double PASS_ROW_NANOS = 140;

  /** Guessed, for each unit of work that any other agent reports, and for a wake-up. */
  static final double MESSAGE_NANOS = 10_000;

  /** A simulated batch has a row or two, so its own length is nearly all headers. */
  private static final int FACT_BYTES = 12;

  /** So much of a frame of a part or a checkpoint is taken to be its header. */
  private static final int HEADER_BYTES = 64;

  private double scale = 1;

  /** From now on a simulated row stands for so many. Headers and messages are not scaled. */
  public void setScale(double rows) {
    scale = rows;
  }

  double scale() {
    return scale;
  }

  /** The bytes that the frame stands for. */
  double bytesOf(Traffic traffic, byte[] frame) {
    double data =
        switch (traffic) {
          case FACTS -> FACT_BYTES * FrameCodec.countRows(frame, 0);
          case RELAYED -> FACT_BYTES * FrameCodec.countRows(frame, ByteBuffer.wrap(frame).getInt());
          case PARTS, CHECKPOINTS -> Math.max(0, frame.length - HEADER_BYTES);
          default -> 0;
        };
    return frame.length + (scale - 1) * data;
  }
}
