#include "leader/nodes/node_calls.h"

#include "exchange/slice_budget.h"

namespace prefixsort {

void NodeCalls::call(NodeId node, pb::Request request, Charge charge, int64_t timeout_ms,
                     Network::Callback done) {
  request.set_epoch(epoch_);
  env_.call(node, request.SerializeAsString(), {charge, timeout_ms, Lane::kControl},
            [this, charge, mailbox = mailbox_, done = std::move(done)](Reply reply) {
              mailbox->post([=, this, reply = std::move(reply)]() mutable {
                hooks_.heard(reply.from, env_.steady_ms());
                // The second hop of a command is small, and the nodes' fixed costs have room for it.
                if (reply.relayed) pay(charge, reply.request_wire_bytes + reply.reply_wire_bytes);
                done(std::move(reply));
              });
            });
}

void NodeCalls::try_call(NodeId node, pb::Request request, Charge charge, Network::Callback done,
                         Failures failures) {
  constexpr unsigned kMostTries = 16;
  constexpr uint64_t kUsualReplyBytes = 1000;
  call(node, request, charge, 0,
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
             pay(charge, kHandshakeBytes + call_cost_bytes(request.ByteSizeLong() + kUsualReplyBytes))) {
           if (request.serial() != 0) request.set_repeated_for(session.incarnation);
           charge.repeated = true;
           return try_call(node, std::move(request), charge, std::move(done), failures);
         }
         // Nobody could tell what the task goes on to do, or to spend.
         if (request.serial() != 0) lose(node, reply.error->what());
         done(std::move(reply));
       });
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
  ++sessions_[node].generation;
  env_.disconnect(node);
}

}  // namespace prefixsort
