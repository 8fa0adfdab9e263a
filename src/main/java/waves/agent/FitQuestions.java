package waves.agent;

import java.io.IOException;
import waves.agent.hypervisor.Compatibility;
import waves.agent.hypervisor.Hypervisor;
import waves.control.proto.CpuAnswer;
import waves.control.proto.CpuQuestion;

/**
 * Tells the leader what this host's guests need, and what it lacks. It waits for the hypervisor.
 */
final class FitQuestions {
  private FitQuestions() {}

  static CpuAnswer answer(CpuQuestion question, Hypervisor hypervisor) throws IOException {
    CpuAnswer.Builder answer = CpuAnswer.newBuilder().setId(question.getId());
    Compatibility host = hypervisor.capability(Compatibility.class).orElse(null);
    if (host == null) {
      question.getCpusList().forEach(_ -> answer.addObjections(""));
    } else if (question.getCpusCount() == 0) {
      host.requirements()
          .forEach((need, vms) ->
              answer.addNeedsBuilder().setCpu(need.terms()).setWords(need.words()).addAllVms(vms));
    } else {
      host.objections(question.getCpusList()).forEach(why -> answer.addObjections(why.orElse("")));
    }
    return answer.build();
  }
}
