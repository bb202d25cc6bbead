#pragma once

#include "base/codec.h"
#include "membership/site_transport.h"

namespace neap::faults {

/// A base for SimulatedClusterOptions::wrap_network, which forwards every call.
class ForwardingNetwork : public Network {
 public:
  explicit ForwardingNetwork(Network& network) : network_(network) {}

  const Address& get_local_address() const override { return network_.get_local_address(); }
  bool is_overloaded() const override { return network_.is_overloaded(); }
  bool is_connected(const Address& peer) const override { return network_.is_connected(peer); }
  size_t get_queued_bytes(const Address& peer, Priority priority) const override {
    return network_.get_queued_bytes(peer, priority);
  }
  void set_busy_notice(const BusyNotice& notice) override { network_.set_busy_notice(notice); }
  void set_message_handler(Port port, MessageHandler handler) override {
    network_.set_message_handler(port, std::move(handler));
  }
  void add_disconnect_handler(DisconnectHandler handler) override {
    network_.add_disconnect_handler(std::move(handler));
  }
  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    network_.send_message(receiver, port, priority, std::move(message));
  }

 protected:
  static bool is_for_service(Port port, const Message& message, Service service) {
    return port == Port::kSite && decode<SiteTransport::Envelope>(message).service == service;
  }

 private:
  Network& network_;
};

}  // namespace neap::faults
