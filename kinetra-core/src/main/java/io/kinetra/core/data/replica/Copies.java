package io.kinetra.core.data.replica;

import io.kinetra.core.codec.MalformedMessageException;
import io.kinetra.core.codec.WireReader;
import io.kinetra.core.data.DataContext;
import io.kinetra.core.model.View;
import io.kinetra.core.wire.CopyMessages;
import io.kinetra.core.wire.DataMessage;

/** Both sides of one member's copying, and their inputs from the data loop. */
public final class Copies {
  public final CopySender sender;
  public final CopyTable table;
  private long receivedUrgentCount;
  private long ackCount;

  public Copies(DataContext context) {
    sender = new CopySender(context);
    table = new CopyTable(context, sender::hasLateAcks);
  }

  /** Handles the installed view, which is empty at the end of a generation. */
  public void handleView(View previous) {
    table.handleView(previous);
    sender.handleView();
  }

  /** Handles the body of a {@link CopyMessages.Copy}, whose delta it applies without copying it. */
  public void handleCopy(int slot, WireReader body) {
    CopyMessages.Copy header = CopyMessages.Copy.readHeader(body);
    receivedUrgentCount += header.isUrgent() ? 1 : 0;
    getReceiver(slot).handleCopy(header, body);
  }

  /** Handles any other of {@link CopyMessages}. */
  public void handleMessage(int slot, DataMessage message) {
    switch (message.type()) {
      case COPY_ACK -> {
        ackCount++;
        sender.handleAck(slot, (CopyMessages.CopyAck) message);
      }
      case COPY_PART -> getReceiver(slot).handlePart(((CopyMessages.CopyPart) message).payload());
      case DROP_COPY -> getReceiver(slot).records.remove(((CopyMessages.DropCopy) message).key());
      case OPEN_COPIES -> table.handleOpen(slot, (CopyMessages.OpenCopies) message);
      case COPIES_OPENED -> sender.handleOpened(slot, (CopyMessages.CopiesOpened) message);
      case DEMOTE_COPIES -> table.handleDemote(slot, (CopyMessages.DemoteCopies) message);
      case COPIES_DEMOTED -> sender.handleDemoted(slot, (CopyMessages.CopiesDemoted) message);
      case CLOSE_COPIES -> table.handleClose(slot);
      default -> throw new IllegalArgumentException("type=" + message.type() + " is no copying");
    }
  }

  /** Returns the number of written and received records for which a reply has waited. */
  public long getUrgentCount() {
    return sender.urgentCount + receivedUrgentCount;
  }

  /** Returns the number of received acks, each of which answers a whole turn of its holder. */
  public long getAckCount() {
    return ackCount;
  }

  public CopyStatus getStatus() {
    return sender.getStatus(table.getBudget().getCopyCount(), table.getBudget().getByteCount());
  }

  private CopyReceiver getReceiver(int slot) {
    CopyReceiver receiver = table.findReceiver(slot);
    if (receiver == null) {
      throw new MalformedMessageException("slot=" + slot + " has no open stream of copies");
    }
    return receiver;
  }
}
