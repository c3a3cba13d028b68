package io.kinetra.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The {@code store} commands. */
@Command(name = "store", description = "Operate the checkpoint store of a cluster.")
public final class StoreCommand {
  @Spec CommandSpec spec;

  @Command(
      name = "accept",
      description = {
        "Use the database that the nodes reach and refuse, as it is.",
        "Saves that it lacks are lost, and any other server or cluster of this store is fenced."
      })
  void acceptStore(@Mixin ClusterTarget target, @Mixin FinalStatesOption finalStates)
      throws IOException, InterruptedException {
    ClusterClient client = target.createClient();
    ClusterClient.Contact contact = client.findContact();
    ClusterReport.requireOneCluster(client, contact);
    target.requireConfiguredName(contact.status());
    if (!ClusterClient.isLeased(contact.status())) {
      throw new IOException("the cluster is not serving; see `kinetra cluster status`");
    }
    new StoreAcceptance(client, ClusterClient.listMembers(contact.status()))
        .acceptStore(finalStates.policy, spec.commandLine().getOut());
  }
}
