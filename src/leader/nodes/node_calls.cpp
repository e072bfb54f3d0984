#include "leader/nodes/node_calls.h"

#include "exchange/slice_budget.h"

namespace prefixsort {

void NodeCalls::send(NodeId node, std::string request, Charge charge, int64_t timeout_ms,
                     Network::Callback done) {
  send_bundles();  // so that no order to stop leaves before its command
  pb::Request added;
  added.set_epoch(epoch_);
  added.AppendToString(&request);
  ++open_calls_;
  env_.call(node, std::move(request), {charge, timeout_ms, Lane::kControl},
            [this, charge, mailbox = mailbox_, done = std::move(done)](Reply reply) mutable {
              mailbox->post([=, this, done = std::move(done), reply = std::move(reply)]() mutable {
                --open_calls_;
                hooks_.heard(reply.from, env_.steady_ms());
                // The second hop of a command is small, and the nodes' fixed costs have room for it.
                if (reply.relayed) pay(charge, reply.request_wire_bytes + reply.reply_wire_bytes);
                done(std::move(reply));
              });
            });
}

void NodeCalls::try_call(NodeId node, Packed request, Charge charge, Network::Callback done,
                         Failures failures) {
  constexpr unsigned kMostTries = 16;
  constexpr uint64_t kUsualReplyBytes = 1000;
  send(node, request.bytes, charge, 0,
       [=, this, session = sessions_[node], done = std::move(done)](Reply reply) mutable {
         const bool stands = world_.up(node) && sessions_[node].generation == session.generation;
         if (stands && failures.count > 0 && reply.body.size() > kUsualReplyBytes &&
             !pay(charge, reply.body.size()))
           lose(node, "its connections keep failing");
         if (!stands || !reply.error || reply.outage == Outage::kNone) return done(std::move(reply));
         if (failures.count++ == 0) failures.first_ms = env_.steady_ms();
         const bool hopeful = reply.outage == Outage::kBreak || reply.rerouted ||
                              env_.steady_ms() - failures.first_ms < hooks_.patience_ms(node);
         if (hopeful && failures.count <= kMostTries &&
             pay(charge, kHandshakeBytes + call_cost_bytes(request.bytes.size() + kUsualReplyBytes))) {
           pb::Request added;
           added.set_repeated_for(session.incarnation);
           if (request.has_serial && failures.count == 1) added.AppendToString(&request.bytes);
           charge.repeated = true;
           return try_call(node, std::move(request), charge, std::move(done), failures);
         }
         // Nobody could tell what the task goes on to do, or to spend.
         if (request.has_serial) lose(node, reply.error->what());
         done(std::move(reply));
       });
}

void NodeCalls::call_in_bundle(NodeId node, pb::Request request, Charge charge, Network::Callback done) {
  if (unsent_.empty()) mailbox_->post([this] { send_bundles(); });
  auto& [all, bundle] = unsent_[{charge.tag(), charge.job, node}];
  bundle.node = node;
  bundle.charge = charge;
  bundle.unanswered[all.bundle().requests_size()] = std::move(done);
  *all.mutable_bundle()->add_requests() = std::move(request);
}

void NodeCalls::send_bundles() {
  for (auto unsent = std::exchange(unsent_, {}); !unsent.empty(); unsent.erase(unsent.begin())) {
    auto& [all, bundle] = unsent.begin()->second;
    auto& requests = *all.mutable_bundle()->mutable_requests();
    if (requests.size() == 1) {
      call_with_retry(bundle.node, requests[0], bundle.charge, std::move(bundle.unanswered[0]));
      continue;
    }
    for (pb::Request& request : requests) request.clear_serial();
    all.set_serial(bundle.serial = next_serial());
    await_answers(all, std::make_shared<Bundle>(std::move(bundle)));
  }
}

void NodeCalls::await_answers(const pb::Request& request, const std::shared_ptr<Bundle>& bundle) {
  const auto take = [this, bundle, generation = sessions_[bundle->node].generation](Reply reply) {
    auto all = reply.error ? pb::BundleAnswers() : parse<pb::BundleAnswers>(std::exchange(reply.body, {}));
    for (pb::BundleAnswers::Answer& answer : *all.mutable_answers()) {
      Reply own{.body = std::move(*answer.mutable_body()), .from = reply.from};
      if (answer.has_fault())
        own.error.emplace(static_cast<Fault>(answer.fault()), std::exchange(own.body, {}));
      if (const auto done = bundle->unanswered.extract(answer.position())) done.mapped()(std::move(own));
    }
    if (!reply.error && sessions_[bundle->node].generation != generation)
      reply.error.emplace(Fault::kUnreachable, "the node was declared lost");
    if (reply.error) {
      for (const auto& [position, done] : std::exchange(bundle->unanswered, {})) done(reply);
    }
    if (bundle->unanswered.empty()) return;
    pb::Request rest;
    rest.set_serial(next_serial());
    rest.mutable_bundle()->set_continues(bundle->serial);
    await_answers(rest, bundle);
  };
  call_with_retry(bundle->node, request, bundle->charge, take);
}

void NodeCalls::set_payer(uint64_t job, std::function<bool(uint64_t)> pay) {
  payers_.erase(job);
  if (pay) payers_[job] = std::move(pay);
}

bool NodeCalls::pay(Charge charge, uint64_t bytes) {
  const auto payer = payers_.find(charge.job);
  return charge.counter != Counter::kSort || (payer != payers_.end() && payer->second(bytes));
}

void NodeCalls::hang_up(NodeId node) {
  send_bundles();
  ++sessions_[node].generation;
  env_.disconnect(node);
}

}  // namespace prefixsort
