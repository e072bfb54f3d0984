#include "net/accepted_connection.h"

namespace prefixsort {
namespace {

class ServedRequest final : public Incoming {
 public:
  ServedRequest(NetworkContext& context, Peer sender, Frame request, std::function<void(Frame)> deliver)
      : io_(context.io), reply_{request.call, request.charge}, deliver_(std::move(deliver)) {
    from = sender;
    charge = request.charge;
    body = std::move(request.body);
  }
  ServedRequest(const ServedRequest&) = delete;
  ServedRequest& operator=(const ServedRequest&) = delete;
  ~ServedRequest() override {
    if (!answered_) reply(static_cast<uint8_t>(Fault::kFailed), "the node dropped the request unanswered");
  }

  void answer(std::string text) override {
    if (text.size() <= kMaxMessageBytes) return reply(0, std::move(text));
    refuse({Fault::kFailed,
            fmt::format("a reply of {} bytes is over the limit of {}", text.size(), kMaxMessageBytes)});
  }

  void refuse(const Error& error) override { reply(static_cast<uint8_t>(error.fault()), error.what()); }

 private:
  void reply(uint8_t fault, std::string text) {
    if (answered_.exchange(true)) return;
    reply_.fault = fault;
    reply_.body = std::move(text);
    // Once the Network is gone nothing runs this, and it is freed with `io_`.
    io_->submit(
        [deliver = std::move(deliver_), frame = std::move(reply_)]() mutable { deliver(std::move(frame)); });
  }

  std::shared_ptr<EventLoop> io_;
  Frame reply_;
  std::function<void(Frame)> deliver_;
  std::atomic<bool> answered_ = false;
};

class AcceptedConnection final : public Connection {
 public:
  AcceptedConnection(NetworkContext& context, Socket socket)
      : Connection(context, std::move(socket), Role::kListener,
                   std::make_unique<Handshake>(context.options)) {}

  void start() {
    enlist(0);
    begin();
  }

 private:
  Charge charge_of(const Frame& header) override { return header.charge; }

  void on_frame(Frame frame) override {
    serve_request(
        context(), peer(), std::move(frame),
        [weak = weak_from_this()](Frame reply) {
          if (const auto connection = weak.lock()) connection->send(std::move(reply));
        },
        weak_from_this());
  }
};

}  // namespace

void serve_connection(NetworkContext& context, Socket socket) {
  std::make_shared<AcceptedConnection>(context, std::move(socket))->start();
}

void serve_request(NetworkContext& context, Peer from, Frame request, std::function<void(Frame)> deliver,
                   std::weak_ptr<const void> connection) {
  const auto incoming =
      std::make_shared<ServedRequest>(context, from, std::move(request), std::move(deliver));
  incoming->connection = std::move(connection);
  try {
    if (!context.handler) fail(Fault::kUnreachable, "the node is not serving yet");
    context.handler(incoming);
  } catch (const Error& error) {
    incoming->refuse(error);
  } catch (const std::exception& error) {
    incoming->refuse({Fault::kFailed, error.what()});
  }
}

}  // namespace prefixsort
