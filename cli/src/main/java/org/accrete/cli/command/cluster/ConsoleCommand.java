package org.accrete.cli.command.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.local.UserHome;
import org.accrete.client.Client;
import org.accrete.client.api.SignInLink;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "console",
    description = "Open the console in a browser, signed in as you.",
    footer =
        """

        The link does not hold your token. It works once, within five minutes.

        Example:
          accrete console --cluster /tmp/cluster\
        """)
public final class ConsoleCommand extends Subcommand {
  @Option(names = "--no-browser", description = "Only print the link.")
  private boolean onlyPrint;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    SignInLink invitation = client.invite();
    String link = invitation.url();
    if (invitation.plainNode() != null) {
      link = SignInPage.saveConsole(UserHome.consoles(), client.consolePage(), invitation);
      terminal().note("If your browser cannot read this machine's files, open " + invitation.url());
    }
    if (!onlyPrint) {
      browse(link);
    }
    return done(Map.of("url", link), link);
  }

  private void browse(String url) {
    boolean mac = System.getProperty("os.name").startsWith("Mac");
    if (!mac && System.getenv("DISPLAY") == null && System.getenv("WAYLAND_DISPLAY") == null) {
      return;
    }
    try {
      SignInPage.write(UserHome.signInPage(), url);
      new ProcessBuilder(mac ? "open" : "xdg-open", UserHome.signInPage().toString())
          .redirectOutput(Redirect.DISCARD)
          .redirectError(Redirect.DISCARD)
          .start();
    } catch (IOException _) {
      terminal().note("No browser could be started. Open this link yourself:");
    }
  }
}
