#include "NativeCirclestore.h"

#include <utility>

namespace facebook::react {
namespace {

using Hear = NativeCirclestore::Hear;

CirclestoreText borrow(const std::string &text) {
  return {text.data(), text.size()};
}

// An AsyncCallback moves each call to JavaScript's thread, and does nothing once the runtime has gone.
CirclestoreListener listener(Hear hear) {
  return {
      new Hear(std::move(hear)),
      [](void *context, uint32_t request, CirclestoreText json) {
        static_cast<Hear *>(context)->call(request, std::string(json.bytes, json.length));
      },
      [](void *context) { delete static_cast<Hear *>(context); },
  };
}

} // namespace

NativeCirclestore::NativeCirclestore(std::shared_ptr<CallInvoker> invoker)
    : NativeCirclestoreCxxSpec(std::move(invoker)) {}

double NativeCirclestore::open(jsi::Runtime &, double request, std::string folder, std::string opening, Hear hear) {
  auto *device =
      circlestore_open(static_cast<uint32_t>(request), borrow(folder), borrow(opening), listener(std::move(hear)));
  devices_.emplace(++opened_, Device(device, circlestore_free));
  return opened_;
}

void NativeCirclestore::send(jsi::Runtime &, double device, double request, std::string kind, std::string json) {
  circlestore_send(devices_.at(device).get(), static_cast<uint32_t>(request), borrow(kind), borrow(json));
}

std::optional<std::string>
NativeCirclestore::tryQuery(jsi::Runtime &, double device, std::string sql, std::string parameters) {
  auto found = circlestore_try_query(devices_.at(device).get(), borrow(sql), borrow(parameters));
  if (found.bytes == nullptr) {
    return std::nullopt;
  }
  std::string rows(found.bytes, found.length);
  circlestore_free_text(found);
  return rows;
}

void NativeCirclestore::release(jsi::Runtime &, double device) {
  devices_.erase(device);
}

void NativeCirclestore::erase(jsi::Runtime &, double request, std::string folder, Hear hear) {
  circlestore_erase(static_cast<uint32_t>(request), borrow(folder), listener(std::move(hear)));
}

void NativeCirclestore::afterQueuedMessages(jsi::Runtime &, AsyncCallback<> work) {
  work.call();
}

} // namespace facebook::react
