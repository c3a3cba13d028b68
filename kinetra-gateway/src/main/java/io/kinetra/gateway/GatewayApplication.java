package io.kinetra.gateway;

import io.kinetra.api.Application;

/** An application that clients reach through the gateway. */
public interface GatewayApplication extends Application {
  /** Declares what clients may do. Nothing else is reachable from outside the cluster. */
  void configureRoutes(Routes routes);
}
