// The TurboModule that carries JSON between JavaScript and the library's C interface, on Android and iOS alike.

#pragma once

#include <CirclestoreSpecJSI.h>

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>

#include "circlestore.h"

namespace facebook::react {

// Only JavaScript's thread calls it. Reloading the app destroys it, which closes its devices.
class NativeCirclestore : public NativeCirclestoreCxxSpec<NativeCirclestore> {
 public:
  using Hear = AsyncCallback<double, std::string>;

  explicit NativeCirclestore(std::shared_ptr<CallInvoker> invoker);

  double open(jsi::Runtime &, double request, std::string folder, std::string opening, Hear hear);
  void send(jsi::Runtime &, double device, double request, std::string kind, std::string json);
  std::optional<std::string> tryQuery(jsi::Runtime &, double device, std::string sql, std::string parameters);
  void release(jsi::Runtime &, double device);
  void erase(jsi::Runtime &, double request, std::string folder, Hear hear);
  void afterQueuedMessages(jsi::Runtime &, AsyncCallback<> work);

 private:
  using Device = std::unique_ptr<CirclestoreDevice, void (*)(CirclestoreDevice *)>;

  std::unordered_map<double, Device> devices_;
  double opened_ = 0;
};

} // namespace facebook::react
